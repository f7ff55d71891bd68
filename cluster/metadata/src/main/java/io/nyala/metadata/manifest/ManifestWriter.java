package io.nyala.metadata.manifest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.vector.Values;
import io.nyala.vector.codec.ValueCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Encodes manifests. The layout is a length-prefixed header, the packed columns, the dictionaries and the attribute
 * columns. The header has the totals, the base and width of the six file columns, for each partition key its range and
 * encoding, and then, if a file has attributes, the tag and range of each attribute column. A key of only non-NULL
 * integers is packed directly; any other is packed as indexes into a sorted dictionary.
 */
public final class ManifestWriter {
    public static final int MAX_FILE_COUNT = 2048;

    private static final Comparator<ManifestEntry> ENTRY_ORDER = (left, right) -> {
        int order =
                Values.compareLists(left.file().partitionValues(), right.file().partitionValues());
        return order != 0
                ? order
                : Long.compare(left.file().fileId(), right.file().fileId());
    };

    private ManifestWriter() {}

    /** Like writeEntries, for files without attributes. */
    public static List<Blob> writeManifests(List<DataFile> files) {
        return writeEntries(files.stream()
                .map(file -> new ManifestEntry(file, FileAttributes.EMPTY))
                .toList());
    }

    /** Sorts entries and splits them into manifests of at most MAX_FILE_COUNT. */
    public static List<Blob> writeEntries(List<ManifestEntry> entries) {
        List<ManifestEntry> sortedEntries = new ArrayList<>(entries);
        sortedEntries.sort(ENTRY_ORDER);
        List<Blob> manifests = new ArrayList<>();
        for (int start = 0; start < entries.size(); start += MAX_FILE_COUNT) {
            manifests.add(writeColumns(ManifestColumns.ofEntries(
                    sortedEntries.subList(start, Math.min(entries.size(), start + MAX_FILE_COUNT)))));
        }
        return List.copyOf(manifests);
    }

    static Blob writeColumns(ManifestColumns columns) {
        int fileCount = columns.getFileCount();
        BinaryWriter header = new BinaryWriter()
                .writeFields(
                        fileCount,
                        Arrays.stream(columns.fileColumns()[ManifestColumns.ROW_COUNT_COLUMN])
                                .sum(),
                        Arrays.stream(columns.fileColumns()[ManifestColumns.SIZE_COLUMN])
                                .sum(),
                        columns.keys().size());
        ByteBuffer body = allocateBody(fileCount
                * Long.BYTES
                * (ManifestColumns.FILE_COLUMN_COUNT + columns.keys().size()));
        for (long[] column : columns.fileColumns()) {
            PackedColumn.writeColumn(column, header, body);
        }
        ByteString dictionaries = ByteString.EMPTY;
        for (ManifestColumns.Key key : columns.keys()) {
            dictionaries = dictionaries.concat(writeKey(key, header, body));
        }
        ByteString externalSources = PackedSources.writeSources(columns.externalSources(), columns.attributesByTag());
        ByteBuffer attributeBody = allocateBody(
                (fileCount * (Long.BYTES + 1) + 1) * columns.attributesByTag().size());
        columns.attributesByTag()
                .forEach((tag, attribute) -> PackedAttribute.writeAttribute(tag, attribute, header, attributeBody));
        return new Blob(new BinaryWriter()
                .writeFields(header.toBytes())
                .toBytes()
                .concat(UnsafeByteOperations.unsafeWrap(body.flip()))
                .concat(dictionaries)
                .concat(UnsafeByteOperations.unsafeWrap(attributeBody.flip()))
                .concat(externalSources));
    }

    private static ByteBuffer allocateBody(int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the encoded dictionary. */
    private static ByteString writeKey(ManifestColumns.Key key, BinaryWriter header, ByteBuffer body) {
        long maximum = PackedColumn.writeColumn(key.numbers(), header, body);
        List<Object> dictionary = key.dictionary();
        if (dictionary == null) {
            header.writeFields(0, maximum);
            return ByteString.EMPTY;
        }
        ByteString encoded = dictionary.size() == 1 ? ByteString.EMPTY : ValueCodec.encodeValue(dictionary);
        boolean hasNull = dictionary.getLast() == null;
        header.writeFields(dictionary.size(), hasNull).writeValue(dictionary.getFirst());
        if (dictionary.size() > 1) {
            header.writeValue(dictionary.get(dictionary.size() - (hasNull ? 2 : 1)))
                    .writeFields(encoded.size());
        }
        return encoded;
    }
}
