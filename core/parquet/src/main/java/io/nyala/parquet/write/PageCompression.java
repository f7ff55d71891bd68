package io.nyala.parquet.write;

import java.io.IOException;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/** The codec for the chunks that gain from compression. See journal/parquet-writer.md. */
public enum PageCompression {
    /** For files that other engines read: all of them support it. */
    SNAPPY(CompressionCodec.SNAPPY),

    /** For the files of tables: text decompresses four times as fast, and is a few percent larger. */
    LZ4(CompressionCodec.LZ4_RAW);

    final CompressionCodec codec;

    PageCompression(CompressionCodec codec) {
        this.codec = codec;
    }

    /**
     * Loads the libraries, which are unpacked into java.io.tmpdir. Snappy tries that only once, so call it when a node starts.
     *
     * @throws IOException if Snappy is unavailable. LZ4 falls back to Java code.
     */
    public static void loadLibraries() throws IOException {
        for (PageCompression compression : List.of(LZ4, SNAPPY)) {
            compression.compressBytes(new byte[1], 0, 1, new byte[getMaxCompressedLength(1)]);
        }
    }

    /** Snappy's bound, which exceeds that of LZ4. */
    static int getMaxCompressedLength(int length) {
        return 32 + length + length / 6;
    }

    /** Returns the number of bytes written to target. */
    int compressBytes(byte[] source, int start, int length, byte[] target) throws IOException {
        return switch (this) {
            case SNAPPY -> compressSnappy(source, start, length, target);
            case LZ4 -> LZ4Factory.fastestInstance().fastCompressor().compress(source, start, length, target, 0);
        };
    }

    private static int compressSnappy(byte[] source, int start, int length, byte[] target) throws IOException {
        try {
            return Snappy.compress(source, start, length, target, 0);
        } catch (LinkageError | SnappyError e) {
            throw new IOException(
                    "the Snappy library could not be loaded through java.io.tmpdir when this process started: " + e, e);
        }
    }
}
