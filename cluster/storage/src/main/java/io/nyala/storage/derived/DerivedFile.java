package io.nyala.storage.derived;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.storage.local.Disk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An immutable file with the contents of DerivedEntries, then a footer that lists them, then the footer's length and CRC32C. It is
 * never synced: whatever a crash damages fails a checksum, and is computed again.
 */
public record DerivedFile(Disk disk, Path path) {
    private static final int FORMAT_VERSION = 1;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;
    private static final int MAX_FOOTER_BYTES = 16 << 20;

    public static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    /** Returns the footer and the trailer. They name the directory, so a file in that of another definition is not accepted. */
    ByteString encodeFooter(List<DerivedEntry> entries) {
        BinaryWriter writer = new BinaryWriter().writeFields(FORMAT_VERSION, getDirectoryName(), entries.size());
        entries.forEach(entry -> writer.writeFields(
                entry.sourceKey(), entry.rowCount(), entry.position(), entry.length(), entry.checksum()));
        ByteString footer = writer.toBytes();
        return footer.concat(ByteString.copyFrom(ByteBuffer.allocate(TRAILER_BYTES)
                .putInt(footer.size())
                .putInt(computeChecksum(footer.asReadOnlyByteBuffer()))
                .flip()));
    }

    /** Blocks. Returns no entries if the file is incomplete, damaged or of another format version. */
    List<DerivedEntry> readEntries() throws IOException {
        return disk.runCall(() -> {
            try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
                long footerEnd = input.length() - TRAILER_BYTES;
                if (footerEnd <= 0) {
                    return List.of();
                }
                input.seek(footerEnd);
                byte[] footer = new byte[Math.clamp(input.readInt(), 1, (int) Math.min(footerEnd, MAX_FOOTER_BYTES))];
                int checksum = input.readInt();
                input.seek(footerEnd - footer.length);
                input.readFully(footer);
                return computeChecksum(ByteBuffer.wrap(footer)) == checksum ? decodeFooter(footer) : List.of();
            }
        });
    }

    private List<DerivedEntry> decodeFooter(byte[] footer) {
        BinaryReader reader = new BinaryReader(ByteBuffer.wrap(footer));
        return reader.readInt() == FORMAT_VERSION && reader.readString().equals(getDirectoryName())
                ? reader.readList(() -> new DerivedEntry(
                        this,
                        reader.readBytes(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readInt(),
                        reader.readInt()))
                : List.of();
    }

    private String getDirectoryName() {
        return path.getName(path.getNameCount() - 2).toString();
    }
}
