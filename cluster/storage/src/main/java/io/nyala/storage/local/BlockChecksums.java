package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The CRC32C of a whole file, and of each of its blocks. Once the first has matched the metadata, the others verify
 * any part of the file, footer and page headers included, without reading the rest.
 */
public record BlockChecksums(long sizeBytes, int fileChecksum, int[] blockChecksums) {
    /** Up to this size a file has small blocks, since a column chunk of it is often shorter than a large one. */
    static final int MAX_SMALL_FILE_BYTES = 64 * 1024;

    private static final int SMALL_BLOCK_BYTES = 1024;
    private static final int LARGE_BLOCK_BYTES = 8 * 1024;
    private static final int READ_BYTES = 16 * LARGE_BLOCK_BYTES;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 16;

    /** Reads all of input. */
    public static BlockChecksums computeChecksums(ChannelInput input, ReadListener readListener) throws IOException {
        long sizeBytes = input.getSizeBytes();
        int[] blockChecksums = new int[getBlockCount(sizeBytes)];
        byte[] buffer = new byte[(int) Math.min(sizeBytes, READ_BYTES)];
        CRC32C fileChecksum = new CRC32C();
        for (long position = 0; position < sizeBytes; position += READ_BYTES) {
            int length = (int) Math.min(READ_BYTES, sizeBytes - position);
            readListener.prepareRead(position, length);
            input.readBytes(position, buffer, length);
            fileChecksum.update(buffer, 0, length);
            computeBlockChecksums(buffer, position, length, getBlockBytes(sizeBytes), blockChecksums);
        }
        return new BlockChecksums(sizeBytes, (int) fileChecksum.getValue(), blockChecksums);
    }

    @FunctionalInterface
    interface ContentSink {
        void writeBytes(long position, ByteBuffer bytes) throws IOException;
    }

    /** Reads source up to its end or maxBytes, and passes the bytes on to sink. */
    static BlockChecksums computeChecksums(InputStream source, long maxBytes, ContentSink sink) throws IOException {
        IntArrayList blockChecksums = new IntArrayList();
        byte[] buffer = new byte[(int) Math.min(maxBytes, READ_BYTES)];
        CRC32C fileChecksum = new CRC32C();
        long position = 0;
        for (int length = READ_BYTES; length == READ_BYTES; position += length) {
            length = source.readNBytes(buffer, 0, (int) Math.min(buffer.length, maxBytes - position));
            fileChecksum.update(buffer, 0, length);
            blockChecksums.size(getBlockCount(position + length));
            // READ_BYTES exceeds MAX_SMALL_FILE_BYTES, so the first read decides the size of the blocks.
            computeBlockChecksums(
                    buffer, position, length, getBlockBytes(position + length), blockChecksums.elements());
            sink.writeBytes(position, ByteBuffer.wrap(buffer, 0, length));
        }
        return new BlockChecksums(position, (int) fileChecksum.getValue(), blockChecksums.toIntArray());
    }

    public static BlockChecksums computeChecksums(byte[] content) {
        int[] blockChecksums = new int[getBlockCount(content.length)];
        computeBlockChecksums(content, 0, content.length, getBlockBytes(content.length), blockChecksums);
        return new BlockChecksums(content.length, computeChecksum(content, 0, content.length), blockChecksums);
    }

    public static int computeChecksum(byte[] bytes, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, length);
        return (int) checksum.getValue();
    }

    /** Returns null unless bytes are an intact encoding, in this format version, of the checksums of file. */
    static @Nullable BlockChecksums decodeChecksums(byte[] bytes, FileIdentity file) {
        int[] blockChecksums = new int[getBlockCount(file.sizeBytes())];
        int contentLength = HEADER_BYTES + blockChecksums.length * Integer.BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length != contentLength + Integer.BYTES
                || buffer.getInt(contentLength) != computeChecksum(bytes, 0, contentLength)
                || buffer.getInt() != FORMAT_VERSION
                || buffer.getLong() != file.sizeBytes()
                || buffer.getInt() != file.checksum()) {
            return null;
        }
        buffer.asIntBuffer().get(blockChecksums);
        return new BlockChecksums(file.sizeBytes(), file.checksum(), blockChecksums);
    }

    byte[] encodeChecksums() {
        int contentLength = HEADER_BYTES + blockChecksums.length * Integer.BYTES;
        ByteBuffer buffer = ByteBuffer.allocate(contentLength + Integer.BYTES);
        buffer.putInt(FORMAT_VERSION).putLong(sizeBytes).putInt(fileChecksum);
        buffer.asIntBuffer().put(blockChecksums);
        return buffer.putInt(contentLength, computeChecksum(buffer.array(), 0, contentLength))
                .array();
    }

    public boolean matchesFile(FileIdentity file) {
        return sizeBytes == file.sizeBytes() && fileChecksum == file.checksum();
    }

    /** Returns the start of the block that holds the byte at position. */
    long getBlockStart(long position) {
        return position & -getBlockBytes(sizeBytes);
    }

    /** Returns the end of the block that holds the byte before position. */
    long getBlockEnd(long position) {
        return Math.min(sizeBytes, getBlockStart(position + getBlockBytes(sizeBytes) - 1));
    }

    /** Verifies bytes[from..length), of which bytes[0] is at position. Those three are at the boundaries of blocks. */
    void verifyBlocks(long position, byte[] bytes, int from, int length) throws IOException {
        int blockBytes = getBlockBytes(sizeBytes);
        int blockIndex = (int) ((position + from) / blockBytes);
        for (int offset = from; offset < length; offset += blockBytes) {
            if (computeChecksum(bytes, offset, Math.min(blockBytes, length - offset)) != blockChecksums[blockIndex++]) {
                throw new IOException("the block at byte " + (position + offset) + " does not match its checksum");
            }
        }
    }

    private static void computeBlockChecksums(byte[] bytes, long position, int length, int blockBytes, int[] results) {
        for (int offset = 0; offset < length; offset += blockBytes) {
            results[(int) ((position + offset) / blockBytes)] =
                    computeChecksum(bytes, offset, Math.min(blockBytes, length - offset));
        }
    }

    private static int getBlockBytes(long sizeBytes) {
        return sizeBytes <= MAX_SMALL_FILE_BYTES ? SMALL_BLOCK_BYTES : LARGE_BLOCK_BYTES;
    }

    private static int getBlockCount(long sizeBytes) {
        return Math.toIntExact(Math.ceilDiv(sizeBytes, getBlockBytes(sizeBytes)));
    }
}
