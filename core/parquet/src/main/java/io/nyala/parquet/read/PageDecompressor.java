package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ParquetFormatException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** The compression codecs. */
final class PageDecompressor {
    /** Grows to the greatest number of threads that ever decompressed at once. A new context costs more than a page. */
    private static final Queue<ZstdDecompressCtx> ZSTD_CONTEXTS = new ConcurrentLinkedQueue<>();

    private PageDecompressor() {}

    /** A range of an array. */
    record Range(byte[] bytes, int start, int length) {
        Range skipBytes(int count) {
            return new Range(bytes, start + count, length - count);
        }
    }

    /** Fills target exactly. */
    static void decompressPage(CompressionCodec codec, Range source, Range target) {
        try {
            int length = switch (codec) {
                case UNCOMPRESSED -> copyBytes(source, target);
                case SNAPPY -> SnappyDecoder.decodeBlock(source, target);
                case ZSTD -> decompressZstd(source, target);
                case LZ4_RAW -> decompressLz4(source, target);
                case LZ4 -> decompressDeprecatedLz4(source, target);
                case GZIP -> readStream(new GZIPInputStream(openStream(source), 8192), target);
                case BROTLI -> readStream(new BrotliInputStream(openStream(source)), target);
                case LZO ->
                    throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED, "LZO compression in Parquet files is not supported");
            };
            checkFormat(length == target.length, "a page's size differs from the size in its header");
        } catch (NyalaException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw new ParquetFormatException("a page is not valid " + codec + " data", e);
        }
    }

    private static int copyBytes(Range source, Range target) {
        System.arraycopy(
                source.bytes, source.start, target.bytes, target.start, Math.min(source.length, target.length));
        return source.length;
    }

    private static int decompressZstd(Range source, Range target) {
        ZstdDecompressCtx context = ZSTD_CONTEXTS.poll();
        context = context == null ? createZstdContext() : context;
        try {
            return context.decompressByteArray(
                    target.bytes, target.start, target.length, source.bytes, source.start, source.length);
        } finally {
            ZSTD_CONTEXTS.add(context);
        }
    }

    /** The library is unpacked into java.io.tmpdir. If that failed in its class's initializer, it would never be repeated. */
    private static ZstdDecompressCtx createZstdContext() {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new NyalaException(
                    SqlState.IO_ERROR, "cannot load the ZSTD library through java.io.tmpdir: " + e.getMessage(), e);
        }
        return new ZstdDecompressCtx();
    }

    private static int decompressLz4(Range source, Range target) {
        return LZ4Factory.fastestInstance()
                .safeDecompressor()
                .decompress(source.bytes, source.start, source.length, target.bytes, target.start, target.length);
    }

    /**
     * Writers used this codec both for a raw block and for Hadoop's frames. A frame is its decompressed size, and then raw
     * blocks up to that size, each after its own length.
     */
    private static int decompressDeprecatedLz4(Range source, Range target) {
        Range input = source;
        Range output = target;
        int frameEnd = output.start;
        while (input.length >= Integer.BYTES) {
            int length = ByteBuffer.wrap(input.bytes).getInt(input.start);
            boolean startsFrame = output.start >= frameEnd;
            if (Integer.compareUnsigned(length, startsFrame ? output.length : input.length - Integer.BYTES) > 0) {
                break;
            }
            input = input.skipBytes(Integer.BYTES);
            if (startsFrame) {
                frameEnd = output.start + length;
            } else {
                output = output.skipBytes(decompressLz4(new Range(input.bytes, input.start, length), output));
                input = input.skipBytes(length);
            }
        }
        return input.length == 0 && output.length == 0 ? target.length : decompressLz4(source, target);
    }

    private static InputStream openStream(Range source) {
        return new ByteArrayInputStream(source.bytes, source.start, source.length);
    }

    private static int readStream(InputStream stream, Range target) throws IOException {
        try (stream) {
            int length = stream.readNBytes(target.bytes, target.start, target.length);
            return stream.read() < 0 ? length : -1;
        }
    }
}
