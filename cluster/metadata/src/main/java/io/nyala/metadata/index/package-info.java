/** Collections of 64-bit keys that are stored in blobs. */
package io.nyala.metadata.index;
