package io.nyala.metadata.manifest;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.file.AttributeColumn;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.file.ScanFile;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a manifest in place, in the layout that ManifestWriter describes. */
public final class PackedManifest implements Manifest {
    private static final int MAX_VARINT_BYTES = 10;

    private final Blob blob;
    private final ByteBuffer headerBuffer;
    private final ManifestContent content;
    private final int fileCount;
    private final long totalRowCount;
    private final long totalSizeBytes;
    private final PackedColumn fileIds;
    private final PackedColumn sizes;
    private final PackedColumn rowCounts;
    private final PackedColumn checksums;
    private final PackedColumn replicaSetIds;
    private final PackedColumn mappingIds;
    private final KeyColumn[] keys;
    private final int headerEnd;
    private final int attributeHeaderOffset;
    private int columnsEnd;
    private int dictionaryBytes;

    /** Parsed at first use. Its final field publishes it safely. */
    private @Nullable PackedVectors vectors;

    private final @Nullable PackedSources externalSources;

    public PackedManifest(Blob blob) {
        this.blob = blob;
        headerBuffer = blob.getHeader(PackedManifest::readHeaderEnd);
        content = new ManifestContent(blob);
        BinaryReader header = new BinaryReader(headerBuffer.slice());
        headerEnd = header.readInt() + header.getPosition();
        columnsEnd = headerEnd;
        fileCount = header.readInt();
        totalRowCount = header.readLong();
        totalSizeBytes = header.readLong();
        keys = new KeyColumn[header.readInt()];
        fileIds = readColumn(header);
        sizes = readColumn(header);
        rowCounts = readColumn(header);
        checksums = readColumn(header);
        replicaSetIds = readColumn(header);
        mappingIds = readColumn(header);
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            keys[keyIndex] = new KeyColumn(header);
        }
        attributeHeaderOffset = header.getPosition();
        externalSources = replicaSetIds.base() == ReplicaSet.NONE.id()
                ? PackedSources.of(readAttributeColumns(Integer.MAX_VALUE))
                : null;
    }

    @Override
    public Object getIdentity() {
        return blob;
    }

    @Override
    public int getFileCount() {
        return fileCount;
    }

    @Override
    public long getTotalRowCount() {
        return totalRowCount;
    }

    @Override
    public long getTotalSizeBytes() {
        return totalSizeBytes;
    }

    @Override
    public @Nullable Object getKeyMinimum(int keyIndex) {
        return keys[keyIndex].minimum;
    }

    @Override
    public @Nullable Object getKeyMaximum(int keyIndex) {
        return keys[keyIndex].maximum;
    }

    @Override
    public boolean hasNullKey(int keyIndex) {
        return keys[keyIndex].hasNull;
    }

    @Override
    public Vector getKeyVector(int keyIndex, DataType keyType) {
        KeyColumn key = keys[keyIndex];
        if (key.dictionarySize == 0) {
            return new LongVector(key.packed.getValues(fileCount), null, fileCount);
        }
        VectorBuilder dictionary = VectorBuilder.create(keyType, key.dictionarySize);
        key.getDictionary().forEach(dictionary::appendValue);
        int[] ids = new int[fileCount];
        for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
            ids[fileIndex] = (int) key.packed.getValue(fileIndex);
        }
        return new DictionaryVector(dictionary.build(), ids, fileCount);
    }

    @Override
    public long getFileId(int fileIndex) {
        return fileIds.getValue(fileIndex);
    }

    @Override
    public long getSizeBytes(int fileIndex) {
        return sizes.getValue(fileIndex);
    }

    @Override
    public long getRowCount(int fileIndex) {
        return rowCounts.getValue(fileIndex);
    }

    @Override
    public long getLiveRowCount(int fileIndex) {
        return getRowCount(fileIndex) - getVectors().getDeletedRowCount(fileIndex);
    }

    @Override
    public long getTotalLiveRowCount() {
        return hasDeletionVectors()
                ? IntStream.range(0, fileCount).mapToLong(this::getLiveRowCount).sum()
                : totalRowCount;
    }

    @Override
    public long getContentId(int fileIndex) {
        return getVectors().hasVector(fileIndex) ? getVectors().getContentId(fileIndex) : getFileId(fileIndex);
    }

    @Override
    public boolean hasDeletionVectors() {
        return !getVectors().isEmpty();
    }

    @Override
    public List<DeletionVector.VectorFile> listVectorFiles() {
        return IntStream.range(0, hasDeletionVectors() ? fileCount : 0)
                .filter(getVectors()::hasVector)
                .mapToObj(getVectors()::getVectorFile)
                .distinct()
                .toList();
    }

    @Override
    public int getReplicaSetId(int fileIndex) {
        return (int) replicaSetIds.getValue(fileIndex);
    }

    @Override
    public DataFile getFile(int fileIndex) {
        return new DataFile(
                getFileId(fileIndex),
                getSizeBytes(fileIndex),
                getRowCount(fileIndex),
                (int) checksums.getValue(fileIndex),
                getReplicaSetId(fileIndex),
                getColumnMappingId(fileIndex),
                getPartitionValues(fileIndex),
                externalSources == null ? ByteString.EMPTY : externalSources.getSource(fileIndex),
                getVectors().findVector(fileIndex));
    }

    @Override
    public long countVariableBytes(int fileIndex) {
        long byteCount = externalSources == null ? 0 : externalSources.getSourceLength(fileIndex);
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            if (keys[keyIndex].dictionarySize > 0) {
                byteCount += ScanFile.countValueBytes(getKeyValue(keyIndex, fileIndex));
            }
        }
        return byteCount;
    }

    @Override
    public boolean hasVariableFields() {
        boolean hasDictionary = false;
        for (KeyColumn key : keys) {
            hasDictionary |= key.dictionarySize > 0;
        }
        return hasDictionary || externalSources != null;
    }

    @Override
    public int getColumnMappingId(int fileIndex) {
        return (int) mappingIds.getValue(fileIndex);
    }

    @Override
    public boolean isExternal() {
        return externalSources != null;
    }

    @Override
    public boolean hasOneColumnMapping() {
        return mappingIds.width() == 0;
    }

    @Override
    public @Nullable AttributeColumn[] findAttributes(int firstTag, int tagCount) {
        @Nullable AttributeColumn[] found = new AttributeColumn[tagCount];
        for (PackedAttribute attribute : readAttributeColumns(firstTag + tagCount)) {
            if (attribute.tag() >= firstTag) {
                found[attribute.tag() - firstTag] = attribute;
            }
        }
        return found;
    }

    @Override
    public FileAttributes getAttributes(int fileIndex) {
        return getAttributes(readAttributeColumns(Integer.MAX_VALUE), fileIndex);
    }

    private static FileAttributes getAttributes(List<PackedAttribute> columns, int fileIndex) {
        int[] tags = new int[columns.size()];
        long[] values = new long[columns.size()];
        int count = 0;
        for (PackedAttribute column : columns) {
            tags[count] = column.tag();
            values[count] = column.getValue(fileIndex);
            count += column.hasValue(fileIndex) && !PackedVectors.isVectorTag(column.tag()) ? 1 : 0;
        }
        return new FileAttributes(Arrays.copyOf(tags, count), Arrays.copyOf(values, count));
    }

    public List<ManifestEntry> getEntries() {
        List<PackedAttribute> columns = readAttributeColumns(Integer.MAX_VALUE);
        return IntStream.range(0, fileCount)
                .mapToObj(index -> new ManifestEntry(getFile(index), getAttributes(columns, index)))
                .toList();
    }

    @Override
    public List<Object> getPartitionValues(int fileIndex) {
        Object[] values = new Object[keys.length];
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            values[keyIndex] = getKeyValue(keyIndex, fileIndex);
        }
        return Arrays.asList(values);
    }

    @Nullable
    Object getKeyValue(int keyIndex, int fileIndex) {
        KeyColumn key = keys[keyIndex];
        long value = key.packed.getValue(fileIndex);
        return key.dictionarySize == 0 ? (Object) value : key.getDictionary().get((int) value);
    }

    /** Decodes the files at the ascending fileIndexes without creating an object per file. */
    ManifestColumns selectColumns(int[] fileIndexes) {
        long[][] fileColumns = Stream.of(fileIds, sizes, rowCounts, checksums, replicaSetIds, mappingIds)
                .map(column -> column.getValues(fileIndexes))
                .toArray(long[][]::new);
        List<ManifestColumns.Key> selectedKeys = new ArrayList<>();
        for (KeyColumn key : keys) {
            long[] numbers = key.packed.getValues(fileIndexes);
            selectedKeys.add(
                    key.dictionarySize == 0
                            ? new ManifestColumns.Key(numbers, null)
                            : ManifestColumns.Key.ofDictionaryIndexes(numbers, key.getDictionary()));
        }
        SortedMap<Integer, ManifestColumns.Attribute> attributesByTag = new TreeMap<>();
        readAttributeColumns(Integer.MAX_VALUE)
                .forEach(column -> attributesByTag.put(column.tag(), column.selectValues(fileIndexes)));
        attributesByTag
                .values()
                .removeIf(attribute -> attribute.presentIndexes().isEmpty());
        return new ManifestColumns(
                fileColumns,
                selectedKeys,
                attributesByTag,
                externalSources == null
                        ? List.of()
                        : Arrays.stream(fileIndexes)
                                .mapToObj(externalSources::getSource)
                                .toList());
    }

    /** Reads only the header. */
    boolean mayContainFileIds(long[] sortedIds) {
        int rangeBits = Math.min(fileIds.width() * Byte.SIZE, Long.SIZE - 2);
        int index = Arrays.binarySearch(sortedIds, fileIds.base());
        return index >= 0 || (~index < sortedIds.length && sortedIds[~index] - fileIds.base() < 1L << rangeBits);
    }

    /** Reads only the header, which has the range of the first key. */
    boolean mayContainPartitions(NavigableSet<List<Object>> partitions) {
        if (keys.length == 0 || keys[0].hasNull) {
            return true;
        }
        List<Object> partition = partitions.ceiling(Collections.singletonList(keys[0].minimum));
        return partition != null && Values.compareValues(partition.getFirst(), keys[0].maximum) <= 0;
    }

    private PackedVectors getVectors() {
        PackedVectors parsed = vectors;
        if (parsed == null) {
            parsed = PackedVectors.of(this);
            vectors = parsed;
        }
        return parsed;
    }

    private static int readHeaderEnd(ByteBuffer buffer) {
        BinaryReader prefix = new BinaryReader(buffer.slice(0, Math.min(MAX_VARINT_BYTES, buffer.limit())));
        return prefix.readInt() + prefix.getPosition();
    }

    /** Returns the columns whose tag is below endTag. */
    private List<PackedAttribute> readAttributeColumns(int endTag) {
        List<PackedAttribute> columns = new ArrayList<>();
        BinaryReader header =
                new BinaryReader(headerBuffer.slice(attributeHeaderOffset, headerEnd - attributeHeaderOffset));
        for (int offset = columnsEnd + dictionaryBytes;
                !header.isAtEnd();
                offset = columns.getLast().getEndOffset()) {
            PackedAttribute column = PackedAttribute.readAttribute(header, content, offset, fileCount);
            if (column.tag() >= endTag) {
                break;
            }
            columns.add(column);
        }
        return columns;
    }

    private PackedColumn readColumn(BinaryReader header) {
        PackedColumn column = new PackedColumn(content, columnsEnd, header.readLong(), header.readInt());
        columnsEnd += column.width() * fileCount;
        return column;
    }

    private final class KeyColumn {
        private final PackedColumn packed;
        private final int dictionarySize;
        private final int dictionaryOffset = dictionaryBytes;
        private final boolean hasNull;
        private final @Nullable Object minimum;
        private final @Nullable Object maximum;
        private volatile @Nullable List<Object> dictionary;

        KeyColumn(BinaryReader header) {
            packed = readColumn(header);
            dictionarySize = header.readInt();
            if (dictionarySize == 0) {
                hasNull = false;
                minimum = packed.base();
                maximum = header.readLong();
            } else {
                hasNull = header.readBoolean();
                minimum = header.readValue();
                maximum = dictionarySize == 1 ? minimum : header.readValue();
                dictionaryBytes += dictionarySize == 1 ? 0 : header.readInt();
            }
        }

        List<Object> getDictionary() {
            List<Object> values = dictionary;
            if (values == null) {
                values = dictionarySize == 1
                        ? Collections.singletonList(minimum)
                        : new BinaryReader(content.getBuffer()
                                        .slice(columnsEnd + dictionaryOffset, dictionaryBytes - dictionaryOffset))
                                .readValues();
                dictionary = values;
            }
            return values;
        }
    }
}
