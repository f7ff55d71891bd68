package io.nyala.metadata;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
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
        for (NewFile file : files) {
            int workerIndex = workerIndexes.computeIfAbsent(file.workerNames(), _ -> workerIndexes.size());
            int mappingIndex = indexesByIdentity.computeIfAbsent(
                    file.columnMapping(),
                    mapping -> mappingIndexes.computeIfAbsent(mapping, _ -> mappingIndexes.size()));
            entries.writeFields(
                    file.fileId(), file.sizeBytes(), file.rowCount(), file.checksum(), workerIndex, mappingIndex);
            entries.writeValue(file.partitionValues());
        }
        if (files.stream().anyMatch(file -> file.attributes().getCount() > 0)) {
            entries.writeFields(FileAttributes.encodeList(
                    files.stream().map(NewFile::attributes).toList()));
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
        List<NewFile> files = reader.readList(() -> new NewFile(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                workerLists.get(reader.readInt()),
                mappings.get(reader.readInt()),
                reader.readValues()));
        if (reader.isAtEnd()) {
            return files;
        }
        List<FileAttributes> attributes = FileAttributes.decodeList(reader.readBytes());
        return IntStream.range(0, files.size())
                .mapToObj(index -> files.get(index).withAttributes(attributes.get(index)))
                .toList();
    }

    public static ByteString encodeStatistics(WriteStatistics statistics) {
        return new BinaryWriter()
                .writeFields(statistics.sketchesByColumnId(), statistics.contentDigest())
                .toBytes();
    }

    public static WriteStatistics decodeStatistics(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        return new WriteStatistics(
                reader.readMap(reader::readInt, reader::readColumnSketch), reader.isAtEnd() ? 0 : reader.readLong());
    }
}
