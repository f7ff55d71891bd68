package io.nyala.parquet.write;

import java.io.IOException;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.xerial.snappy.Snappy;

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

    /** Snappy's bound, which exceeds that of LZ4. */
    static int getMaxCompressedLength(int length) {
        return 32 + length + length / 6;
    }

    /** Returns the number of bytes written to target. */
    int compressBytes(byte[] source, int start, int length, byte[] target) throws IOException {
        return switch (this) {
            case SNAPPY -> Snappy.compress(source, start, length, target, 0);
            case LZ4 -> LZ4Factory.fastestInstance().fastCompressor().compress(source, start, length, target, 0);
        };
    }
}
