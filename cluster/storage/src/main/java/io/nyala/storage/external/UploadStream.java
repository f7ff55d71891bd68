package io.nyala.storage.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ChannelInput;
import io.nyala.storage.external.PartitionPath.Assignment;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Several files in one COPY stream, as nyala load sends them. Each has a marker, its relative path, its size, the
 * values of its directories, and its bytes. A zero marker ends the stream.
 */
public final class UploadStream {
    public static final String COPY_FORMAT = "parquet_tree";

    /** The size of an entry that extends to the end of the input. */
    public static final long UNTIL_END = Long.MAX_VALUE;

    /** "NYF" and the format version. */
    private static final int FILE_MARKER = 0x4E594602;

    private static final long SPOOL_STEP_BYTES = 16 << 20;
    private static final long RESERVED_BYTES = 256 << 20;

    public record Entry(String path, long sizeBytes, List<Assignment> assignments) {}

    private final DataInputStream input;

    public UploadStream(InputStream input) {
        this.input = new DataInputStream(input);
    }

    /** The caller then writes the file's bytes. */
    public static void writeEntry(DataOutputStream output, Entry entry) throws IOException {
        output.writeInt(FILE_MARKER);
        output.writeUTF(entry.path);
        output.writeLong(entry.sizeBytes);
        output.writeShort(entry.assignments.size());
        for (Assignment assignment : entry.assignments) {
            output.writeUTF(assignment.name());
            output.writeBoolean(assignment.text() != null);
            if (assignment.text() != null) {
                output.writeUTF(assignment.text());
            }
        }
    }

    public static void writeEnd(DataOutputStream output) throws IOException {
        output.writeInt(0);
    }

    /** Returns null at the end. The caller then reads the file's bytes. */
    public @Nullable Entry readEntry() throws IOException {
        int marker = input.readInt();
        if (marker != FILE_MARKER && (marker != 0 || input.read() >= 0)) {
            throw new NyalaException(
                    SqlState.BAD_COPY_FILE_FORMAT, "the COPY data is not in version 2 of format " + COPY_FORMAT);
        }
        if (marker == 0) {
            return null;
        }
        Entry entry = new Entry(input.readUTF(), input.readLong(), new ArrayList<>());
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            entry.assignments.add(new Assignment(input.readUTF(), input.readBoolean() ? input.readUTF() : null));
        }
        return entry;
    }

    /** Copies the bytes of entry to a new file at path, which is deleted when the result is closed. */
    public static ChannelInput spoolFile(InputStream source, Entry entry, Path path) throws IOException {
        FileChannel channel = FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        try {
            for (long position = 0, count = 1; position < entry.sizeBytes && count > 0; position += count) {
                if (path.resolveSibling(".").toFile().getUsableSpace() < RESERVED_BYTES) {
                    throw new NyalaException(SqlState.DISK_FULL, "the disk of the receiving worker is full");
                }
                long stepBytes = Math.min(SPOOL_STEP_BYTES, entry.sizeBytes - position);
                count = channel.transferFrom(Channels.newChannel(source), position, stepBytes);
            }
            if (entry.sizeBytes != UNTIL_END && channel.size() != entry.sizeBytes) {
                throw new EOFException("the COPY data ends inside the file");
            }
            return new ChannelInput(channel);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }
}
