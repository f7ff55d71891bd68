/** Compares metadata histories, to tell successors from forks. */
package io.nyala.metadata.history;
