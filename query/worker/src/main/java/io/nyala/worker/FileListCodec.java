package io.nyala.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.DataFile;
import io.nyala.vector.codec.ValueCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The packed encoding of the files of one scan in a start message. */
public final class FileListCodec {
    private static final int BUFFER_BYTES = 1024;

    private FileListCodec() {}

    public static ByteString encodeFiles(List<DataFile> files) {
        ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            for (DataFile file : files) {
                output.writeFixed64NoTag(file.fileId());
                output.writeUInt64NoTag(file.sizeBytes());
                output.writeUInt64NoTag(file.rowCount());
                output.writeFixed32NoTag(file.checksum());
                output.writeUInt32NoTag(file.replicaSetId());
                output.writeUInt32NoTag(file.columnMappingId());
                ValueCodec.writeValue(output, file.partitionValues());
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    static List<DataFile> decodeFiles(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        List<DataFile> files = new ArrayList<>();
        try {
            while (!input.isAtEnd()) {
                files.add(new DataFile(
                        input.readFixed64(),
                        input.readUInt64(),
                        input.readUInt64(),
                        input.readFixed32(),
                        input.readUInt32(),
                        input.readUInt32(),
                        new ArrayList<>((List<?>) Objects.requireNonNull(ValueCodec.readValue(input)))));
            }
        } catch (IOException e) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "malformed file list: " + e.getMessage(), e);
        }
        return files;
    }
}
