package io.nyala.storage.importing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ParquetInput;
import io.nyala.storage.importing.PartitionPath.Assignment;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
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

    /** As FileWriteAccess.spoolUpload. */
    @FunctionalInterface
    public interface Spooler {
        ParquetInput spoolUpload(InputStream source, long maxBytes) throws IOException;
    }

    /** Copies the bytes of entry to a file, which is deleted when the result is closed. */
    public static ParquetInput spoolFile(InputStream source, Entry entry, Spooler spooler) throws IOException {
        if (entry.sizeBytes < 0) {
            throw new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "its size " + entry.sizeBytes + " is negative");
        }
        ParquetInput file = spooler.spoolUpload(source, entry.sizeBytes);
        if (entry.sizeBytes != UNTIL_END && file.getSizeBytes() != entry.sizeBytes) {
            file.close();
            throw new EOFException("the COPY data ends inside the file");
        }
        return file;
    }
}
