package io.nyala.metadata.store;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.codec.Delta;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** An append-only file of deltas: a magic number, the format version, and then records of length, CRC32C and content. A record holds one delta and its external manifests. */
final class DeltaLogFile implements Closeable {
    private static final int MAGIC = 0x4E594C47;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;
    private static final int RECORD_HEADER_BYTES = 8;

    private final FileOutputStream output;

    DeltaLogFile(Path path) throws IOException {
        output = new FileOutputStream(path.toFile());
        output.write(ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .array());
    }

    /** Returns the deltas up to the first incomplete or corrupt one, which a crash may have left. */
    static List<Delta> readDeltas(Path path) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
        List<Delta> deltas = new ArrayList<>();
        if (content.remaining() < HEADER_BYTES || content.getInt() != MAGIC || content.getInt() != FORMAT_VERSION) {
            return deltas;
        }
        while (content.remaining() >= RECORD_HEADER_BYTES) {
            int length = content.getInt();
            int checksum = content.getInt();
            if (length <= 0 || length > content.remaining()) {
                break;
            }
            ByteString record = ByteString.copyFrom(content, length);
            if (computeChecksum(record) != checksum) {
                break;
            }
            BinaryReader reader = new BinaryReader(record);
            deltas.add(new Delta(reader.readBytes(), reader.readList(() -> new Blob(reader.readBytes()))));
        }
        return deltas;
    }

    /** Writes all deltas with one system call. */
    void appendDeltas(List<Delta> deltas) throws IOException {
        List<ByteString> records = deltas.stream()
                .map(delta -> new BinaryWriter()
                        .writeFields(
                                delta.bytes(),
                                delta.externalBlobs().stream()
                                        .map(Blob::getBytes)
                                        .toList())
                        .toBytes())
                .toList();
        ByteBuffer content = ByteBuffer.allocate(records.stream()
                .mapToInt(record -> RECORD_HEADER_BYTES + record.size())
                .sum());
        records.forEach(record -> record.copyTo(content.putInt(record.size()).putInt(computeChecksum(record))));
        output.write(content.array());
    }

    void sync() throws IOException {
        output.getChannel().force(false);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static int computeChecksum(ByteString record) {
        CRC32C checksum = new CRC32C();
        record.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
