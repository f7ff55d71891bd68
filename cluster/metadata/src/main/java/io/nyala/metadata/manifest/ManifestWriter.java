package io.nyala.metadata.manifest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.metadata.DataFile;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.codec.Blob;
import io.nyala.vector.ValueCodec;
import io.nyala.vector.Values;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Encodes manifests. The layout is a length-prefixed header, the packed columns, and the dictionaries. The header has the
 * totals, the base and width of the six file columns, and for each partition key its range and encoding. A key of only
 * non-NULL integers is packed directly; any other is packed as indexes into a sorted dictionary.
 */
public final class ManifestWriter {
    public static final int MAX_FILE_COUNT = 2048;
    static final int FILE_COLUMN_COUNT = 6;

    private static final Comparator<DataFile> FILE_ORDER = (left, right) -> {
        int order = Values.compareLists(left.partitionValues(), right.partitionValues());
        return order != 0 ? order : Long.compare(left.fileId(), right.fileId());
    };

    private final List<DataFile> files;
    private final BinaryWriter header = new BinaryWriter();
    private final ByteBuffer body;
    private ByteString dictionaries = ByteString.EMPTY;

    private ManifestWriter(List<DataFile> files) {
        this.files = files;
        int columnCount = FILE_COLUMN_COUNT + files.getFirst().partitionValues().size();
        body = ByteBuffer.allocate(files.size() * columnCount * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Sorts files and splits them into manifests of at most MAX_FILE_COUNT. */
    public static List<Blob> writeManifests(List<DataFile> files) {
        List<DataFile> sortedFiles = new ArrayList<>(files);
        sortedFiles.sort(FILE_ORDER);
        List<Blob> manifests = new ArrayList<>();
        for (int start = 0; start < files.size(); start += MAX_FILE_COUNT) {
            manifests.add(new ManifestWriter(sortedFiles.subList(start, Math.min(files.size(), start + MAX_FILE_COUNT)))
                    .writeManifest());
        }
        return List.copyOf(manifests);
    }

    private Blob writeManifest() {
        long rowCount = 0;
        long sizeBytes = 0;
        long[][] columns = new long[FILE_COLUMN_COUNT][files.size()];
        for (int index = 0; index < files.size(); index++) {
            DataFile file = files.get(index);
            columns[0][index] = file.fileId();
            columns[1][index] = file.sizeBytes();
            columns[2][index] = file.rowCount();
            columns[3][index] = Integer.toUnsignedLong(file.checksum());
            columns[4][index] = file.replicaSetId();
            columns[5][index] = file.columnMappingId();
            rowCount += file.rowCount();
            sizeBytes += file.sizeBytes();
        }
        int keyCount = files.getFirst().partitionValues().size();
        header.writeFields(files.size(), rowCount, sizeBytes, keyCount);
        for (long[] column : columns) {
            PackedColumn.writeColumn(column, header, body);
        }
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            writeKey(keyIndex);
        }
        ByteString prefix = new BinaryWriter().writeFields(header.toBytes()).toBytes();
        return new Blob(
                prefix.concat(UnsafeByteOperations.unsafeWrap(body.flip())).concat(dictionaries));
    }

    private void writeKey(int keyIndex) {
        List<Object> values = new ArrayList<>(files.size());
        files.forEach(file -> values.add(file.partitionValues().get(keyIndex)));
        if (values.stream().allMatch(Long.class::isInstance)) {
            long[] numbers = values.stream().mapToLong(Long.class::cast).toArray();
            PackedColumn.writeColumn(numbers, header, body);
            header.writeFields(0, Arrays.stream(numbers).max().orElseThrow());
            return;
        }
        List<Object> dictionary = new ArrayList<>(new LinkedHashSet<>(values));
        dictionary.sort(Values::compareValues);
        Map<Object, Integer> indexes = new HashMap<>();
        dictionary.forEach(value -> indexes.put(value, indexes.size()));
        PackedColumn.writeColumn(values.stream().mapToLong(indexes::get).toArray(), header, body);
        ByteString encoded = dictionary.size() == 1 ? ByteString.EMPTY : ValueCodec.encodeValue(dictionary);
        boolean hasNull = dictionary.getLast() == null;
        header.writeFields(dictionary.size(), hasNull).writeValue(dictionary.getFirst());
        if (dictionary.size() > 1) {
            header.writeValue(dictionary.get(dictionary.size() - (hasNull ? 2 : 1)))
                    .writeFields(encoded.size());
        }
        dictionaries = dictionaries.concat(encoded);
    }
}
