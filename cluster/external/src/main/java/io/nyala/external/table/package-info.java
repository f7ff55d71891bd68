/** Compares an external table with its source, and derives the catalog changes of a refresh. */
package io.nyala.external.table;
