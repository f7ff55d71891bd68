/** A table as references to blobs, and its encoding. */
package io.nyala.metadata.table;
