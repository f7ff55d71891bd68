package io.nyala.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.ScanFile;
import io.nyala.vector.codec.ValueCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The encoding of ScanSpec.files, for clusters without Feature.TAGGED_SCAN_FILES: the fields of each DataFile, untagged. */
public final class FileListCodec {
    private static final int BUFFER_BYTES = 1024;

    @FunctionalInterface
    interface FileWriter {
        void writeFile(CodedOutputStream output, ScanFile file) throws IOException;
    }

    @FunctionalInterface
    interface FileReader {
        ScanFile readFile(CodedInputStream input) throws IOException;
    }

    private FileListCodec() {}

    public static ByteString encodeFiles(List<ScanFile> files) {
        return encodeList(files, (output, file) -> {
            switch (file) {
                case DataFile dataFile -> writeDataFile(output, dataFile);
                case FilePart _, JoinedFile _ ->
                    throw new IllegalArgumentException(
                            file.getClass().getSimpleName() + " needs Feature.TAGGED_SCAN_FILES");
            }
        });
    }

    static List<ScanFile> decodeFiles(ByteString bytes) {
        return decodeList(bytes, input -> readDataFile(input, ByteString.EMPTY));
    }

    static ByteString encodeList(List<ScanFile> files, FileWriter writer) {
        ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            for (ScanFile file : files) {
                writer.writeFile(output, file);
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    static List<ScanFile> decodeList(ByteString bytes, FileReader reader) {
        CodedInputStream input = bytes.newCodedInput();
        List<ScanFile> files = new ArrayList<>();
        try {
            while (!input.isAtEnd()) {
                files.add(reader.readFile(input));
            }
        } catch (IOException e) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "malformed file list: " + e.getMessage(), e);
        }
        return files;
    }

    static void writeDataFile(CodedOutputStream output, DataFile file) throws IOException {
        output.writeFixed64NoTag(file.fileId());
        output.writeUInt64NoTag(file.sizeBytes());
        output.writeUInt64NoTag(file.rowCount());
        output.writeFixed32NoTag(file.checksum());
        output.writeUInt32NoTag(file.replicaSetId());
        output.writeUInt32NoTag(file.columnMappingId());
        ValueCodec.writeValue(output, file.partitionValues());
    }

    static DataFile readDataFile(CodedInputStream input, ByteString externalSource) throws IOException {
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
