package io.nyala.parquet.footer;

import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one column in one row group. All ranges lie within the file.
 *
 * @param entryCount the number of values, NULLs and empty lists
 * @param nullCount -1 if unknown
 * @param minimum a PLAIN lower bound in the order of the logical type, or null if there is no trustworthy one
 * @param boundsExcludeNaN whether a chunk or page that has bounds contains no NaN
 * @param columnIndexLength 0 if there is no usable page index
 * @param offsetIndexLength 0 if there is no offset index
 */
public record ColumnChunk(
        long position,
        long length,
        long uncompressedLength,
        long entryCount,
        CompressionCodec codec,
        long nullCount,
        byte @Nullable [] minimum,
        byte @Nullable [] maximum,
        boolean boundsExcludeNaN,
        long columnIndexPosition,
        int columnIndexLength,
        long offsetIndexPosition,
        int offsetIndexLength,
        @Nullable BloomFilterLocation bloomFilter) {}
