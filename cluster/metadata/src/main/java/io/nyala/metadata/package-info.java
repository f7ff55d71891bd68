/**
 * What the tables look like. MetadataSnapshot is one immutable version, and Change is what a transaction asks to
 * commit. The catalog and the workers apply changes with the same code. The packages worker and fence keep a worker's
 * copy current.
 */
package io.nyala.metadata;
