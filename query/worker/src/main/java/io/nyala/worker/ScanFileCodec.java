package io.nyala.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.ScanFile;
import java.io.IOException;
import java.util.List;

/** The encoding of ScanSpec.tagged_files: for each file, the tag of its variant and then its fields. Tags are never reused. */
public final class ScanFileCodec {
    private static final int DATA_FILE_TAG = 1;
    private static final int EXTERNAL_FILE_TAG = 8;
    /** Precedes the tag of a DataFile that has a deletion vector. */
    private static final int DELETION_VECTOR_TAG = 16;

    private ScanFileCodec() {}

    public static ByteString encodeFiles(List<ScanFile> files) {
        return FileListCodec.encodeList(files, ScanFileCodec::writeFile);
    }

    static List<ScanFile> decodeFiles(ByteString bytes) {
        return FileListCodec.decodeList(bytes, ScanFileCodec::readFile);
    }

    private static void writeFile(CodedOutputStream output, ScanFile file) throws IOException {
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
        switch (file) {
            case DataFile dataFile -> {
                output.writeUInt32NoTag(dataFile.isExternal() ? EXTERNAL_FILE_TAG : DATA_FILE_TAG);
                if (dataFile.isExternal()) {
                    output.writeBytesNoTag(dataFile.externalSource());
                }
                FileListCodec.writeDataFile(output, dataFile);
            }
        }
    }

    private static ScanFile readFile(CodedInputStream input) throws IOException {
        int tag = input.readUInt32();
        return switch (tag) {
            case DATA_FILE_TAG -> FileListCodec.readDataFile(input, ByteString.EMPTY);
            case EXTERNAL_FILE_TAG -> FileListCodec.readDataFile(input, ByteString.copyFrom(input.readByteArray()));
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
            default -> throw new IOException("unknown scan file tag " + tag);
        };
    }
}
