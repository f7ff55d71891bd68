/**
 * The Parquet reader and writer. They convert between pages and vectors, and get their bytes from a ParquetInput, so
 * they know nothing of replicas or disks.
 */
package io.nyala.parquet;
