package io.nyala.metadata.manifest;

import com.google.protobuf.ByteString;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.vector.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded columns of one manifest.
 *
 * @param fileColumns the id, size, row count, checksum, replica set id and column mapping id of each file
 * @param externalSources one for each file, or none if the files are not external
 */
record ManifestColumns(
        long[][] fileColumns,
        List<Key> keys,
        SortedMap<Integer, Attribute> attributesByTag,
        List<ByteString> externalSources) {
    static final int FILE_COLUMN_COUNT = 6;
    static final int SIZE_COLUMN = 1;
    static final int ROW_COUNT_COLUMN = 2;

    /** @param dictionary the sorted distinct values that numbers index, or null if numbers are the values */
    record Key(long[] numbers, @Nullable List<Object> dictionary) {
        static Key ofValues(List<Object> values) {
            if (values.stream().allMatch(Long.class::isInstance)) {
                return new Key(values.stream().mapToLong(Long.class::cast).toArray(), null);
            }
            List<Object> dictionary = new ArrayList<>(new LinkedHashSet<>(values));
            dictionary.sort(Values::compareValues);
            Map<Object, Integer> indexes = new HashMap<>();
            dictionary.forEach(value -> indexes.put(value, indexes.size()));
            return new Key(values.stream().mapToLong(indexes::get).toArray(), dictionary);
        }

        /** Drops the entries of dictionary that numbers does not use, and renumbers in place. */
        static Key ofDictionaryIndexes(long[] numbers, List<Object> dictionary) {
            boolean[] isUsed = new boolean[dictionary.size()];
            for (long number : numbers) {
                isUsed[(int) number] = true;
            }
            List<Object> usedValues = new ArrayList<>();
            int[] newIndexes = new int[isUsed.length];
            for (int index = 0; index < isUsed.length; index++) {
                newIndexes[index] = usedValues.size();
                if (isUsed[index]) {
                    usedValues.add(dictionary.get(index));
                }
            }
            boolean isDirect = usedValues.stream().allMatch(Long.class::isInstance);
            for (int index = 0; index < numbers.length; index++) {
                int oldIndex = (int) numbers[index];
                numbers[index] = isDirect ? (Long) dictionary.get(oldIndex) : newIndexes[oldIndex];
            }
            return new Key(numbers, isDirect ? null : usedValues);
        }
    }

    /** @param values arbitrary at the indexes that are not in presentIndexes */
    record Attribute(long[] values, BitSet presentIndexes) {
        void setValue(int fileIndex, long value) {
            values[fileIndex] = value;
            presentIndexes.set(fileIndex);
        }
    }

    static ManifestColumns ofEntries(List<ManifestEntry> entries) {
        long[][] columns = new long[FILE_COLUMN_COUNT][entries.size()];
        SortedMap<Integer, Attribute> attributesByTag = new TreeMap<>();
        Function<Integer, Attribute> attributeFactory = _ -> new Attribute(new long[entries.size()], new BitSet());
        for (int index = 0; index < entries.size(); index++) {
            DataFile file = entries.get(index).file();
            columns[0][index] = file.fileId();
            columns[SIZE_COLUMN][index] = file.sizeBytes();
            columns[ROW_COUNT_COLUMN][index] = file.rowCount();
            columns[3][index] = Integer.toUnsignedLong(file.checksum());
            columns[4][index] = file.replicaSetId();
            columns[5][index] = file.columnMappingId();
            FileAttributes attributes = entries.get(index).attributes();
            for (int attributeIndex = 0; attributeIndex < attributes.getCount(); attributeIndex++) {
                attributesByTag
                        .computeIfAbsent(attributes.getTag(attributeIndex), attributeFactory)
                        .setValue(index, attributes.getValue(attributeIndex));
            }
            DeletionVector vector = file.deletionVector();
            if (vector != null) {
                int tag = PackedVectors.FIRST_TAG;
                for (long value : PackedVectors.listValues(vector)) {
                    attributesByTag.computeIfAbsent(tag++, attributeFactory).setValue(index, value);
                }
            }
        }
        List<Key> keys = IntStream.range(
                        0, entries.getFirst().file().partitionValues().size())
                .mapToObj(keyIndex -> Key.ofValues(entries.stream()
                        .map(entry -> entry.file().partitionValues().get(keyIndex))
                        .toList()))
                .toList();
        List<ByteString> externalSources = entries.getFirst().file().isExternal()
                ? entries.stream().map(entry -> entry.file().externalSource()).toList()
                : List.of();
        return new ManifestColumns(columns, keys, attributesByTag, externalSources);
    }

    int getFileCount() {
        return fileColumns[0].length;
    }
}
