package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The CRC32C of a whole file, and of each of its blocks. Once the first has matched the metadata, the others verify
 * any part of the file, footer and page headers included, without reading the rest.
 */
public record BlockChecksums(long sizeBytes, int fileChecksum, int[] blockChecksums) {
    static final int BLOCK_BYTES = 8 * 1024;

    private static final int READ_BYTES = 16 * BLOCK_BYTES;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 16;

    /** Reads all of input, and tells readListener the size of each read beforehand. */
    public static BlockChecksums computeChecksums(ChannelInput input, LongConsumer readListener) throws IOException {
        long sizeBytes = input.getSizeBytes();
        int[] blockChecksums = new int[getBlockCount(sizeBytes)];
        byte[] buffer = new byte[(int) Math.min(sizeBytes, READ_BYTES)];
        CRC32C fileChecksum = new CRC32C();
        for (long position = 0; position < sizeBytes; position += READ_BYTES) {
            int length = (int) Math.min(READ_BYTES, sizeBytes - position);
            readListener.accept(length);
            input.readBytes(position, buffer, length);
            fileChecksum.update(buffer, 0, length);
            for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
                blockChecksums[(int) ((position + offset) / BLOCK_BYTES)] =
                        computeChecksum(buffer, offset, Math.min(BLOCK_BYTES, length - offset));
            }
        }
        return new BlockChecksums(sizeBytes, (int) fileChecksum.getValue(), blockChecksums);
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

    /** @param position a multiple of BLOCK_BYTES; the range ends at another one, or at the end of the file */
    void verifyBlocks(long position, byte[] bytes, int length) throws IOException {
        for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
            int checksum = computeChecksum(bytes, offset, Math.min(BLOCK_BYTES, length - offset));
            if (checksum != blockChecksums[(int) ((position + offset) / BLOCK_BYTES)]) {
                throw new IOException("the block at byte " + (position + offset) + " does not match its checksum");
            }
        }
    }

    private static int getBlockCount(long sizeBytes) {
        return Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES));
    }
}
