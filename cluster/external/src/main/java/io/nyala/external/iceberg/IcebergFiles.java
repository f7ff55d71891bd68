package io.nyala.external.iceberg;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.table.SourceStatistics;
import io.nyala.vector.ValueBounds;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Interprets the manifest entries of Iceberg's files. */
final class IcebergFiles {
    private IcebergFiles() {}

    static void checkReadable(ContentFile<?> file, FileFormat expectedFormat) {
        if (file.keyMetadata() != null && file.keyMetadata().hasRemaining()) {
            throw IcebergErrors.createUnsupportedError("the encryption of Iceberg file \"" + file.location() + "\"");
        } else if (file.format() != expectedFormat) {
            throw IcebergErrors.createUnsupportedError(
                    "the format %s of Iceberg file \"%s\"".formatted(file.format(), file.location()));
        }
    }

    /** Blocks. Returns the current version of file, and throws if it cannot be the one that the manifest describes. */
    static ObjectInfo getObject(ObjectStores stores, ContentFile<?> file) {
        ObjectInfo object = stores.getObject(ObjectUrl.parseUrl(file.location()));
        if (object.sizeBytes() != file.fileSizeInBytes()) {
            throw new NyalaException(
                    SqlState.DATA_EXCEPTION,
                    "external file \"%s\" has %d bytes, but its Iceberg manifest says %d"
                            .formatted(object.url(), object.sizeBytes(), file.fileSizeInBytes()));
        }
        return object;
    }

    /** Returns the boxed value of column if the task's file lacks it: that of an identity partition, or else its initial default. */
    static @Nullable Object findDefault(FileScanTask task, Types.NestedField column) {
        int index = findIdentityIndex(task, column);
        Object value =
                index < 0 ? column.initialDefault() : task.file().partition().get(index, Object.class);
        return value == null ? null : IcebergTypes.convertValue(column.type(), value);
    }

    static SourceStatistics.ColumnSummary summarizeColumn(FileScanTask task, Types.NestedField column) {
        ContentFile<?> file = task.file();
        Long nullCount = findMetric(file.nullValueCounts(), column);
        Type.TypeID typeId = column.type().typeId();
        ValueBounds bounds;
        if (typeId == Type.TypeID.FLOAT || typeId == Type.TypeID.DOUBLE || typeId == Type.TypeID.UUID) {
            // The bounds exclude NaN, and writers disagree on the order of UUIDs.
            bounds = ValueBounds.UNKNOWN;
        } else if (findIdentityIndex(task, column) >= 0) {
            bounds = ValueBounds.ofValue(findDefault(task, column));
        } else if (nullCount != null && nullCount == file.recordCount()) {
            bounds = ValueBounds.ONLY_NULL;
        } else {
            bounds = new ValueBounds(
                    findBound(file.lowerBounds(), column),
                    findBound(file.upperBounds(), column),
                    nullCount == null || nullCount != 0,
                    true);
        }
        return new SourceStatistics.ColumnSummary(bounds, nullCount == null ? 0 : nullCount);
    }

    private static int findIdentityIndex(FileScanTask task, Types.NestedField column) {
        List<PartitionField> fields = task.spec().fields();
        for (int index = 0; index < fields.size(); index++) {
            if (fields.get(index).sourceId() == column.fieldId()
                    && fields.get(index).transform().isIdentity()) {
                return index;
            }
        }
        return -1;
    }

    private static @Nullable Object findBound(@Nullable Map<Integer, ByteBuffer> bounds, Types.NestedField column) {
        ByteBuffer bound = findMetric(bounds, column);
        // Format version 3 can promote a date, whose bounds count days, to a timestamp.
        boolean isTimestamp =
                column.type() instanceof Types.TimestampType || column.type() instanceof Types.TimestampNanoType;
        if (bound == null || (isTimestamp && bound.remaining() < Long.BYTES)) {
            return null;
        }
        return IcebergTypes.convertValue(
                column.type(),
                column.type().typeId() == Type.TypeID.STRING
                        ? bound
                        : Conversions.<Object>fromByteBuffer(column.type(), bound));
    }

    private static <T> @Nullable T findMetric(@Nullable Map<Integer, T> metrics, Types.NestedField column) {
        return metrics == null ? null : metrics.get(column.fieldId());
    }
}
