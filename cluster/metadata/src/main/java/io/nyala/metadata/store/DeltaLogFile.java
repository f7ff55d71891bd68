package io.nyala.metadata.store;

import com.google.protobuf.ByteString;
import io.nyala.common.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/** An append-only file of deltas: a magic number, the format version, and then length, CRC32C and bytes per delta. */
final class DeltaLogFile implements Closeable {
    private static final int MAGIC = 0x4E594C47;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;
    private static final int RECORD_HEADER_BYTES = 8;

    private final FileChannel channel;

    DeltaLogFile(Path path) throws IOException {
        Files.write(
                path,
                ByteBuffer.allocate(HEADER_BYTES)
                        .putInt(MAGIC)
                        .putInt(FORMAT_VERSION)
                        .array());
        DurableFiles.syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
        channel = FileChannel.open(path, StandardOpenOption.APPEND);
    }

    /** Returns the deltas up to the first incomplete or corrupt one, which a crash may have left. */
    static List<ByteString> readDeltas(Path path) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
        List<ByteString> deltas = new ArrayList<>();
        if (content.remaining() < HEADER_BYTES || content.getInt() != MAGIC || content.getInt() != FORMAT_VERSION) {
            return deltas;
        }
        while (content.remaining() >= RECORD_HEADER_BYTES) {
            int length = content.getInt();
            int checksum = content.getInt();
            if (length <= 0 || length > content.remaining()) {
                break;
            }
            ByteString delta = ByteString.copyFrom(content, length);
            if (computeChecksum(delta) != checksum) {
                break;
            }
            deltas.add(delta);
        }
        return deltas;
    }

    /** Writes all deltas with one system call. */
    void appendDeltas(List<ByteString> deltas) throws IOException {
        ByteBuffer records = ByteBuffer.allocate(deltas.stream()
                .mapToInt(delta -> RECORD_HEADER_BYTES + delta.size())
                .sum());
        deltas.forEach(delta -> delta.copyTo(records.putInt(delta.size()).putInt(computeChecksum(delta))));
        records.flip();
        while (records.hasRemaining()) {
            channel.write(records);
        }
    }

    void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static int computeChecksum(ByteString delta) {
        CRC32C checksum = new CRC32C();
        checksum.update(delta.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}
