package io.nyala.external.iceberg;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.table.SourceStatistics;
import io.nyala.parquet.read.HybridCalendar;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.Interval;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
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

    /** Returns the boxed value of column if file lacks it: that of an identity partition, or else its initial default. */
    static @Nullable Object findDefault(ContentFile<?> file, PartitionSpec spec, Types.NestedField column) {
        int index = findIdentityIndex(spec, column.fieldId());
        Object value = index < 0 ? column.initialDefault() : file.partition().get(index, Object.class);
        return value == null ? null : IcebergTypes.convertValue(column.type(), value);
    }

    /** @param mayBeMigrated whether Spark or Hive may have written file outside Iceberg, in the hybrid calendar */
    static SourceStatistics.ColumnSummary summarizeColumn(
            ContentFile<?> file, PartitionSpec spec, Types.NestedField column, boolean mayBeMigrated) {
        Long nullCount = findMetric(file.nullValueCounts(), column);
        Type.TypeID typeId = column.type().typeId();
        int identityIndex = findIdentityIndex(spec, column.fieldId());
        ValueBounds bounds;
        if (typeId == Type.TypeID.FLOAT || typeId == Type.TypeID.DOUBLE || typeId == Type.TypeID.UUID) {
            // The bounds exclude NaN, and writers disagree on the order of UUIDs.
            bounds = ValueBounds.UNKNOWN;
        } else if (identityIndex >= 0) {
            Object value = file.partition().get(identityIndex, Object.class);
            bounds = value == null ? ValueBounds.ONLY_NULL : convertBounds(column, value, value, false);
        } else if (nullCount != null && nullCount == file.recordCount()) {
            bounds = ValueBounds.ONLY_NULL;
        } else {
            bounds = convertBounds(
                    column,
                    findBound(file.lowerBounds(), column),
                    findBound(file.upperBounds(), column),
                    nullCount == null || nullCount != 0);
            if (mayBeMigrated && precedesCommonCalendar(typeId, bounds.minimum())) {
                bounds = new ValueBounds(null, null, bounds.mayHaveNull(), true);
            }
        }
        return new SourceStatistics.ColumnSummary(bounds, nullCount == null ? 0 : nullCount);
    }

    /**
     * Returns bounds of the high 64 bits of a UUID column. They hold in the signed and the unsigned order if both have one
     * sign. With several row groups they may not, since a writer can merge their unsigned bounds as signed.
     */
    static ValueBounds computeHighBitBounds(ContentFile<?> file, Types.NestedField column) {
        List<Long> rowGroupOffsets = file.splitOffsets();
        if (rowGroupOffsets != null
                && rowGroupOffsets.size() == 1
                && findBound(file.lowerBounds(), column) instanceof UUID lower
                && findBound(file.upperBounds(), column) instanceof UUID upper) {
            long minimum = lower.getMostSignificantBits();
            long maximum = upper.getMostSignificantBits();
            if ((minimum < 0) == (maximum < 0) && minimum <= maximum) {
                Long nullCount = findMetric(file.nullValueCounts(), column);
                return ValueBounds.ofRange(minimum, maximum, nullCount == null || nullCount != 0);
            }
        }
        return ValueBounds.UNKNOWN;
    }

    /** Returns the index of the field of spec that is the identity of the field with fieldId, or -1. */
    static int findIdentityIndex(PartitionSpec spec, int fieldId) {
        List<PartitionField> fields = spec.fields();
        for (int index = 0; index < fields.size(); index++) {
            if (fields.get(index).sourceId() == fieldId
                    && fields.get(index).transform().isIdentity()) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the boxed values, other than NULL, that the identity partitions of file give to the fields of structs, by field id. */
    static Map<Integer, Object> collectNestedIdentities(ContentFile<?> file, PartitionSpec spec) {
        Map<Integer, Object> valuesByFieldId = new HashMap<>();
        for (PartitionField partitionField : spec.fields()) {
            Types.NestedField source = spec.schema().findField(partitionField.sourceId());
            if (source != null
                    && partitionField.transform().isIdentity()
                    && spec.schema().asStruct().field(source.fieldId()) == null) {
                valuesByFieldId.compute(source.fieldId(), (_, _) -> findDefault(file, spec, source));
            }
        }
        return valuesByFieldId;
    }

    /** Whether an identity partition of file gives the field with fieldId a value that findDefault truncates. */
    static boolean hasTruncatedIdentity(ContentFile<?> file, PartitionSpec spec, int fieldId) {
        int index = findIdentityIndex(spec, fieldId);
        return index >= 0
                && IcebergTypes.hasNanoseconds(
                        spec.partitionType().fields().get(index).type(),
                        file.partition().get(index, Object.class));
    }

    private static boolean precedesCommonCalendar(Type.TypeID typeId, @Nullable Object minimum) {
        return minimum instanceof Long number
                && (typeId == Type.TypeID.DATE
                        ? number < HybridCalendar.FIRST_COMMON_MICROS / Interval.MICROS_PER_DAY
                        : typeId == Type.TypeID.TIMESTAMP && number < HybridCalendar.FIRST_COMMON_MICROS);
    }

    /** The maximum is rounded up, since a truncated one would decide the conditions for a value with nanoseconds. */
    private static ValueBounds convertBounds(
            Types.NestedField column, @Nullable Object minimum, @Nullable Object maximum, boolean mayHaveNull) {
        if (minimum == null || maximum == null) {
            return new ValueBounds(null, null, mayHaveNull, true);
        }
        Object upperBound = IcebergTypes.convertValue(column.type(), maximum);
        return ValueBounds.ofStatistics(
                IcebergTypes.convertType(column),
                IcebergTypes.convertValue(column.type(), minimum),
                IcebergTypes.hasNanoseconds(column.type(), maximum) ? (Object) ((Long) upperBound + 1) : upperBound,
                mayHaveNull);
    }

    /** Returns the bound in Iceberg's internal representation, or for text its bytes. */
    private static @Nullable Object findBound(@Nullable Map<Integer, ByteBuffer> bounds, Types.NestedField column) {
        ByteBuffer bound = findMetric(bounds, column);
        // Format version 3 can promote a date, whose bounds count days, to a timestamp.
        boolean isTimestamp =
                column.type() instanceof Types.TimestampType || column.type() instanceof Types.TimestampNanoType;
        if (bound == null || (isTimestamp && bound.remaining() < Long.BYTES)) {
            return null;
        }
        return column.type().typeId() == Type.TypeID.STRING
                ? bound
                : Conversions.<Object>fromByteBuffer(column.type(), bound);
    }

    private static <T> @Nullable T findMetric(@Nullable Map<Integer, T> metrics, Types.NestedField column) {
        return metrics == null ? null : metrics.get(column.fieldId());
    }
}
