package io.nyala.metadata.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.WriteStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The binary form of a write's results. Each distinct replica list and column mapping is encoded once. */
public final class FileCodec {
    private FileCodec() {}

    public static ByteString encodeFiles(List<NewFile> files) {
        Map<List<String>, Integer> workerIndexes = new LinkedHashMap<>();
        Map<ColumnMapping, Integer> mappingIndexes = new LinkedHashMap<>();
        IdentityHashMap<ColumnMapping, Integer> indexesByIdentity = new IdentityHashMap<>();
        BinaryWriter entries = new BinaryWriter().writeFields(files.size());
        ByteString previousSource = ByteString.EMPTY;
        for (NewFile file : files) {
            int workerIndex = workerIndexes.computeIfAbsent(file.workerNames(), _ -> workerIndexes.size());
            int mappingIndex = indexesByIdentity.computeIfAbsent(
                    file.columnMapping(),
                    mapping -> mappingIndexes.computeIfAbsent(mapping, _ -> mappingIndexes.size()));
            entries.writeFields(
                    file.fileId(), file.sizeBytes(), file.rowCount(), file.checksum(), workerIndex, mappingIndex);
            entries.writeValue(file.partitionValues());
            if (file.workerNames().isEmpty()) {
                int prefixLength = Math.max(
                        0,
                        previousSource
                                .asReadOnlyByteBuffer()
                                .mismatch(file.externalSource().asReadOnlyByteBuffer()));
                entries.writeFields(prefixLength, file.externalSource().substring(prefixLength));
            }
            previousSource = file.externalSource();
        }
        if (files.stream().anyMatch(file -> file.attributes().getCount() > 0)) {
            entries.writeFields(
                    encodeAttributes(files.stream().map(NewFile::attributes).toList()));
        }
        return new BinaryWriter()
                .writeFields(workerIndexes.keySet(), mappingIndexes.keySet())
                .toBytes()
                .concat(entries.toBytes());
    }

    public static List<NewFile> decodeFiles(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        List<List<String>> workerLists = reader.readList(reader::readStrings);
        List<ColumnMapping> mappings = reader.readList(reader::readColumnMapping);
        List<NewFile> files = new ArrayList<>();
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            files.add(readFile(
                    reader,
                    workerLists,
                    mappings,
                    files.isEmpty() ? ByteString.EMPTY : files.getLast().externalSource()));
        }
        if (reader.isAtEnd()) {
            return List.copyOf(files);
        }
        List<FileAttributes> attributes = decodeAttributes(reader.readBytes());
        return IntStream.range(0, files.size())
                .mapToObj(index -> files.get(index).withAttributes(attributes.get(index)))
                .toList();
    }

    private static NewFile readFile(
            BinaryReader reader,
            List<List<String>> workerLists,
            List<ColumnMapping> mappings,
            ByteString previousSource) {
        long fileId = reader.readLong();
        long sizeBytes = reader.readLong();
        long rowCount = reader.readLong();
        int checksum = reader.readInt();
        List<String> workerNames = workerLists.get(reader.readInt());
        return new NewFile(
                fileId,
                sizeBytes,
                rowCount,
                checksum,
                workerNames,
                mappings.get(reader.readInt()),
                reader.readValues(),
                FileAttributes.EMPTY,
                workerNames.isEmpty()
                        ? ByteString.copyFrom(previousSource
                                .substring(0, reader.readInt())
                                .concat(reader.readBytes())
                                .toByteArray())
                        : ByteString.EMPTY);
    }

    /** Writes tags only where they differ from the previous file's, and each value as its difference from that file's. */
    public static ByteString encodeAttributes(List<FileAttributes> list) {
        BinaryWriter writer = new BinaryWriter().writeFields(list.size());
        FileAttributes previous = FileAttributes.EMPTY;
        for (FileAttributes current : list) {
            boolean hasSameTags = Arrays.equals(current.getTags(), previous.getTags());
            writer.writeFields(hasSameTags);
            if (!hasSameTags) {
                writer.writeFields(Arrays.stream(current.getTags()).boxed().toList());
            }
            for (int index = 0; index < current.getCount(); index++) {
                writer.writeFields(CodedOutputStream.encodeZigZag64(
                        current.getValue(index) - (hasSameTags ? previous.getValue(index) : 0)));
            }
            previous = current;
        }
        return writer.toBytes();
    }

    public static List<FileAttributes> decodeAttributes(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        List<FileAttributes> list = new ArrayList<>();
        FileAttributes previous = FileAttributes.EMPTY;
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            boolean hasSameTags = reader.readBoolean();
            int[] tags = hasSameTags
                    ? previous.getTags()
                    : reader.readInts().stream().mapToInt(Integer::intValue).toArray();
            long[] values = new long[tags.length];
            for (int index = 0; index < values.length; index++) {
                values[index] = CodedInputStream.decodeZigZag64(reader.readLong())
                        + (hasSameTags ? previous.getValue(index) : 0);
            }
            previous = new FileAttributes(tags, values);
            list.add(previous);
        }
        return list;
    }

    public static ByteString encodeStatistics(WriteStatistics statistics) {
        BinaryWriter writer =
                new BinaryWriter().writeFields(statistics.sketchesByColumnId(), statistics.contentDigest());
        if (statistics.valueDigest() != statistics.contentDigest()) {
            writer.writeFields(statistics.valueDigest());
        }
        return writer.toBytes();
    }

    public static WriteStatistics decodeStatistics(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        Map<Integer, ColumnSketch> sketches = reader.readMap(reader::readInt, reader::readColumnSketch);
        long contentDigest = reader.isAtEnd() ? 0 : reader.readLong();
        return new WriteStatistics(sketches, contentDigest, reader.isAtEnd() ? contentDigest : reader.readLong());
    }
}
