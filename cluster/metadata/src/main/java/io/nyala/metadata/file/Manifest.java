package io.nyala.metadata.file;

import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable, packed list of a table's files, sorted by partition values. One partition may span manifests. */
public interface Manifest {
    /** Returns a key that is equal in all table versions that share this manifest, and retains no decoded content. */
    default Object getIdentity() {
        return this;
    }

    int getFileCount();

    long getTotalRowCount();

    /** Returns the sum of getLiveRowCount over all files. */
    long getTotalLiveRowCount();

    long getTotalSizeBytes();

    /** Returns the least non-NULL value of the partition key column at keyIndex, or null if all are NULL. */
    @Nullable
    Object getKeyMinimum(int keyIndex);

    @Nullable
    Object getKeyMaximum(int keyIndex);

    boolean hasNullKey(int keyIndex);

    /** Decodes the partition key column at keyIndex, with one row per file. */
    Vector getKeyVector(int keyIndex, DataType keyType);

    long getFileId(int fileIndex);

    long getSizeBytes(int fileIndex);

    /** As ScanFile.getPhysicalRowCount. */
    long getRowCount(int fileIndex);

    /** As ScanFile.getLiveRowCount. */
    long getLiveRowCount(int fileIndex);

    /** As ScanFile.getContentId. */
    long getContentId(int fileIndex);

    /** Reads only the header. */
    boolean hasDeletionVectors();

    /** Returns the distinct files that hold the deletion vectors. */
    List<DeletionVector.VectorFile> listVectorFiles();

    int getReplicaSetId(int fileIndex);

    int getColumnMappingId(int fileIndex);

    /** Whether the files are external. One manifest never mixes both kinds. */
    default boolean isExternal() {
        return false;
    }

    /** Whether all files are known to have the same column mapping. */
    default boolean hasOneColumnMapping() {
        return false;
    }

    /** Returns null if no file has an attribute with tag. */
    default @Nullable AttributeColumn findAttribute(int tag) {
        return findAttributes(tag, 1)[0];
    }

    /** Like findAttribute for tagCount consecutive tags. Each call parses the header, which keeps the heap small. */
    @Nullable
    AttributeColumn[] findAttributes(int firstTag, int tagCount);

    FileAttributes getAttributes(int fileIndex);

    DataFile getFile(int fileIndex);

    /** As ScanFile.countVariableBytes. */
    long countVariableBytes(int fileIndex);

    /** Whether countVariableBytes may be other than 0. Reads only the header. */
    boolean hasVariableFields();

    default List<Object> getPartitionValues(int fileIndex) {
        return getFile(fileIndex).partitionValues();
    }

    default List<DataFile> getFiles() {
        return IntStream.range(0, getFileCount()).mapToObj(this::getFile).toList();
    }
}
