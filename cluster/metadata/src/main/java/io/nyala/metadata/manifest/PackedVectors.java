package io.nyala.metadata.manifest;

import io.nyala.metadata.file.AttributeColumn;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.Manifest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The deletion vectors of a manifest's files: one attribute column per field. ManifestEntry.attributes omits these. */
final class PackedVectors {
    static final int FIRST_TAG = 32;
    static final int TAG_COUNT = 7;
    static final PackedVectors NONE = new PackedVectors(List.of());

    private static final int CONTENT_ID = 0;
    private static final int DELETED_ROW_COUNT = 1;
    private static final int FILE_ID = 2;
    private static final int SIZE_BYTES = 3;
    private static final int CHECKSUM = 4;
    private static final int REPLICA_SET_ID = 5;
    private static final int OFFSET = 6;

    private final List<AttributeColumn> columns;

    private PackedVectors(List<AttributeColumn> columns) {
        this.columns = columns;
    }

    static PackedVectors of(Manifest manifest) {
        @Nullable AttributeColumn[] columns = manifest.findAttributes(FIRST_TAG, TAG_COUNT);
        return columns[CONTENT_ID] == null
                ? NONE
                : new PackedVectors(
                        Arrays.stream(columns).map(Objects::requireNonNull).toList());
    }

    static boolean isVectorTag(int tag) {
        return tag >= FIRST_TAG && tag < FIRST_TAG + TAG_COUNT;
    }

    /** Returns the values of the tags from FIRST_TAG on. */
    static long[] listValues(DeletionVector vector) {
        DeletionVector.VectorFile file = vector.file();
        return new long[] {
            vector.contentId(),
            vector.deletedRowCount(),
            file.fileId(),
            file.sizeBytes(),
            Integer.toUnsignedLong(file.checksum()),
            file.replicaSetId(),
            vector.offset()
        };
    }

    boolean isEmpty() {
        return columns.isEmpty();
    }

    boolean hasVector(int fileIndex) {
        return !columns.isEmpty() && columns.get(CONTENT_ID).hasValue(fileIndex);
    }

    long getDeletedRowCount(int fileIndex) {
        return hasVector(fileIndex) ? getValue(DELETED_ROW_COUNT, fileIndex) : 0;
    }

    /** Requires hasVector. */
    long getContentId(int fileIndex) {
        return getValue(CONTENT_ID, fileIndex);
    }

    /** Requires hasVector. */
    DeletionVector.VectorFile getVectorFile(int fileIndex) {
        return new DeletionVector.VectorFile(
                getValue(FILE_ID, fileIndex),
                (int) getValue(SIZE_BYTES, fileIndex),
                (int) getValue(CHECKSUM, fileIndex),
                (int) getValue(REPLICA_SET_ID, fileIndex));
    }

    @Nullable
    DeletionVector findVector(int fileIndex) {
        return hasVector(fileIndex)
                ? new DeletionVector(
                        getContentId(fileIndex), getDeletedRowCount(fileIndex), getVectorFile(fileIndex), (int)
                                getValue(OFFSET, fileIndex))
                : null;
    }

    private long getValue(int columnIndex, int fileIndex) {
        return columns.get(columnIndex).getValue(fileIndex);
    }
}
