package io.nyala.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.ScanFile;
import io.nyala.vector.codec.ValueCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The encoding of ScanSpec.tagged_files: for each file, the tag of its variant and then its fields. Tags are never reused. */
public final class ScanFileCodec {
    private static final int BUFFER_BYTES = 1024;

    private static final int DATA_FILE_TAG = 1;
    private static final int EXTERNAL_FILE_TAG = 8;
    /** Precedes the tag of a DataFile that has a deletion vector. */
    private static final int DELETION_VECTOR_TAG = 16;

    /** Precedes the partners of a JoinedFile, which its DataFile follows. */
    private static final int JOINED_FILE_TAG = 24;

    /** Precedes the row range of a FilePart, which its DataFile follows. */
    private static final int FILE_PART_TAG = 32;

    private ScanFileCodec() {}

    public static ByteString encodeFiles(List<ScanFile> files) {
        ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            for (ScanFile file : files) {
                writeFile(output, file);
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    static List<ScanFile> decodeFiles(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        List<ScanFile> files = new ArrayList<>();
        try {
            while (!input.isAtEnd()) {
                files.add(readFile(input));
            }
        } catch (IOException e) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "malformed file list: " + e.getMessage(), e);
        }
        return files;
    }

    private static void writeFile(CodedOutputStream output, ScanFile file) throws IOException {
        if (file instanceof JoinedFile joined) {
            output.writeUInt32NoTag(JOINED_FILE_TAG);
            output.writeUInt32NoTag(joined.partners().size());
            for (JoinedFile.Partner partner : joined.partners()) {
                output.writeFixed64NoTag(partner.fileId());
                output.writeFixed64NoTag(partner.fingerprint());
            }
        }
        if (file instanceof FilePart part) {
            output.writeUInt32NoTag(FILE_PART_TAG);
            output.writeUInt64NoTag(part.firstRow());
            output.writeUInt64NoTag(part.endRow());
        }
        DeletionVector vector = file.deletionVector();
        if (vector != null) {
            output.writeUInt32NoTag(DELETION_VECTOR_TAG);
            output.writeUInt64NoTag(vector.contentId());
            output.writeUInt64NoTag(vector.deletedRowCount());
            output.writeUInt64NoTag(vector.file().fileId());
            output.writeUInt32NoTag(vector.file().sizeBytes());
            output.writeFixed32NoTag(vector.file().checksum());
            output.writeUInt32NoTag(vector.file().replicaSetId());
            output.writeUInt32NoTag(vector.offset());
        }
        DataFile dataFile = file.getDataFile();
        output.writeUInt32NoTag(dataFile.isExternal() ? EXTERNAL_FILE_TAG : DATA_FILE_TAG);
        if (dataFile.isExternal()) {
            output.writeBytesNoTag(dataFile.externalSource());
        }
        writeDataFile(output, dataFile);
    }

    private static ScanFile readFile(CodedInputStream input) throws IOException {
        int tag = input.readUInt32();
        return switch (tag) {
            case DATA_FILE_TAG -> readDataFile(input, ByteString.EMPTY);
            case EXTERNAL_FILE_TAG -> readDataFile(input, ByteString.copyFrom(input.readByteArray()));
            case DELETION_VECTOR_TAG -> {
                DeletionVector vector = new DeletionVector(
                        input.readUInt64(),
                        input.readUInt64(),
                        new DeletionVector.VectorFile(
                                input.readUInt64(), input.readUInt32(), input.readFixed32(), input.readUInt32()),
                        input.readUInt32());
                DataFile file = (DataFile) readFile(input);
                yield file.withDeletionVector(file.fileId(), vector);
            }
            case JOINED_FILE_TAG -> {
                List<JoinedFile.Partner> partners = new ArrayList<>();
                for (int count = input.readUInt32(); count > 0; count--) {
                    partners.add(new JoinedFile.Partner(input.readFixed64(), input.readFixed64()));
                }
                yield new JoinedFile(readFile(input).getDataFile(), partners);
            }
            case FILE_PART_TAG -> {
                long firstRow = input.readUInt64();
                long endRow = input.readUInt64();
                yield new FilePart(readFile(input).getDataFile(), firstRow, endRow);
            }
            default -> throw new IOException("unknown scan file tag " + tag);
        };
    }

    private static void writeDataFile(CodedOutputStream output, DataFile file) throws IOException {
        output.writeFixed64NoTag(file.fileId());
        output.writeUInt64NoTag(file.sizeBytes());
        output.writeUInt64NoTag(file.rowCount());
        output.writeFixed32NoTag(file.checksum());
        output.writeUInt32NoTag(file.replicaSetId());
        output.writeUInt32NoTag(file.columnMappingId());
        ValueCodec.writeValue(output, file.partitionValues());
    }

    private static DataFile readDataFile(CodedInputStream input, ByteString externalSource) throws IOException {
        return new DataFile(
                input.readFixed64(),
                input.readUInt64(),
                input.readUInt64(),
                input.readFixed32(),
                input.readUInt32(),
                input.readUInt32(),
                new ArrayList<>((List<?>) Objects.requireNonNull(ValueCodec.readValue(input))),
                externalSource);
    }
}
