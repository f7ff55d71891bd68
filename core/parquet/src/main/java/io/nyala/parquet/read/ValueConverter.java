package io.nyala.parquet.read;

import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.parquet.footer.PhysicalFormat;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts the physical values of a file column to the type of a table column. Every conversion is exact, and all
 * except that to CHAR preserve order.
 */
final class ValueConverter {
    private static final UnaryOperator<FlatVector> IDENTITY = UnaryOperator.identity();

    private final ScalarType source;
    private final DataType targetType;
    private final UnaryOperator<FlatVector> widening;
    private final boolean requiresExactValues;

    private ValueConverter(
            ScalarType source, DataType targetType, UnaryOperator<FlatVector> widening, boolean requiresExactValues) {
        // Hive stores the instant, which timestamptz holds without a conversion.
        this.source = targetType.kind() == TypeKind.TIMESTAMPTZ ? source.withWriterZone(null) : source;
        this.targetType = targetType;
        this.widening = widening;
        this.requiresExactValues = requiresExactValues;
    }

    /** Returns null if targetType cannot hold every value. A length limit of targetType is not considered. */
    static @Nullable ValueConverter findConverter(ScalarType source, DataType targetType) {
        TimeUnit unit = source.durationUnit();
        if (unit != null && targetType.kind() == TypeKind.INTERVAL) {
            return new ValueConverter(source, targetType, vector -> convertDurations(vector, unit), false);
        }
        if (source.format() == PhysicalFormat.FIXED_16 && targetType.kind() == TypeKind.UUID) {
            return new ValueConverter(source.withFormat(PhysicalFormat.UUID, targetType), targetType, IDENTITY, false);
        }
        UnaryOperator<FlatVector> widening =
                source.format() == PhysicalFormat.ALWAYS_NULL ? IDENTITY : findWidening(source.type(), targetType);
        return widening == null ? null : new ValueConverter(source, targetType, widening, false);
    }

    /** Returns a converter that throws InexactValueException where this one truncates nanoseconds, drops a unit or moves a date. */
    ValueConverter requireExactValues() {
        return new ValueConverter(source, targetType, widening, true);
    }

    /** physical must be a new vector without NULLs, since conversions work in place. */
    FlatVector convertValues(FlatVector physical) {
        if (physical.size() == 0) {
            return createEmptyVector();
        }
        TimeUnit unit = source.durationUnit();
        if (requiresExactValues && unit != null && targetType.kind() != TypeKind.INTERVAL) {
            throw new InexactValueException("a duration in %s would lose its unit as a number; type interval holds it"
                    .formatted(unit.name().toLowerCase(Locale.ROOT)));
        } else if (requiresExactValues && source.isPandasPeriod()) {
            throw new InexactValueException(
                    "a pandas period would be stored as a count of periods since 1970; convert it with to_timestamp() or astype(str) before you write the file");
        } else if (requiresExactValues && source.isMonthCount()) {
            throw new InexactValueException(
                    "a year-month interval of Spark would be stored as a count of months; cast it to int before you write the file");
        }
        return widening.apply(LogicalValues.decodeValues(source, physical, requiresExactValues));
    }

    FlatVector createEmptyVector() {
        return VectorBuilder.create(targetType, 0).build();
    }

    /** Whether converted vectors may refer to the array of their page. */
    boolean retainsBytes() {
        return targetType.getPhysicalType() == PhysicalType.BYTES;
    }

    private static @Nullable UnaryOperator<FlatVector> findWidening(DataType source, DataType target) {
        TypeKind from = source.kind();
        TypeKind to = target.kind();
        if (source.equals(target)) {
            return IDENTITY;
        } else if (from.isInteger() || source.isFixedNumeric()) {
            return findNumberWidening(source, target);
        } else if (from == TypeKind.REAL && to == TypeKind.DOUBLE) {
            return IDENTITY;
        } else if (to == TypeKind.TIMESTAMP || to == TypeKind.TIMESTAMPTZ) {
            boolean isTimestamp = from == TypeKind.TIMESTAMP || from == TypeKind.TIMESTAMPTZ;
            boolean isDate = from == TypeKind.DATE && to == TypeKind.TIMESTAMP;
            return isTimestamp ? IDENTITY : isDate ? vector -> multiplyLongs(vector, Interval.MICROS_PER_DAY) : null;
        }
        boolean isSourceText = from == TypeKind.TEXT || from.isJson() || from == TypeKind.BYTEA;
        boolean isTargetText = to.isCharacter() || to == TypeKind.INTERNAL_CHAR || to == TypeKind.JSON;
        if (isSourceText && to == TypeKind.CHAR && target.precision() > 0) {
            return ValueConverter::trimTrailingSpaces;
        }
        return isSourceText && (isTargetText || to == TypeKind.BYTEA) ? IDENTITY : null;
    }

    private static @Nullable UnaryOperator<FlatVector> findNumberWidening(DataType source, DataType target) {
        int digitCount = getIntegerDigitCount(source);
        boolean isInteger = source.kind().isInteger();
        return switch (target.kind()) {
            case SMALLINT, INTEGER, BIGINT, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC ->
                isInteger && digitCount <= getIntegerDigitCount(target) ? IDENTITY : null;
            case REAL -> source.kind() == TypeKind.SMALLINT ? ValueConverter::convertToDoubles : null;
            case DOUBLE -> isInteger && source.kind() != TypeKind.BIGINT ? ValueConverter::convertToDoubles : null;
            case NUMERIC ->
                !target.isFixedNumeric()
                                || (target.scale() >= source.scale() && getIntegerDigitCount(target) >= digitCount)
                        ? findNumericWidening(source, target)
                        : null;
            default -> null;
        };
    }

    private static UnaryOperator<FlatVector> findNumericWidening(DataType source, DataType target) {
        int addedScale = target.scale() - source.scale();
        if (target.getPhysicalType() == source.getPhysicalType() && addedScale == 0) {
            return IDENTITY;
        }
        boolean fitsLong =
                addedScale == 0 || getIntegerDigitCount(source) + target.scale() <= DataType.MAX_LONG_PRECISION;
        if (!target.isFixedNumeric() || source.getPhysicalType() != PhysicalType.LONG || !fitsLong) {
            return vector -> convertBoxedNumbers(vector, source, target);
        }
        long factor = Math.powExact(10L, addedScale);
        return target.getPhysicalType() == PhysicalType.LONG
                ? vector -> multiplyLongs(vector, factor)
                : vector -> new Int128Vector(multiplyLongs(vector, factor).values(), null, null, vector.size());
    }

    private static int getIntegerDigitCount(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case NUMERIC -> type.precision() - type.scale();
            default -> 19;
        };
    }

    private static LongVector multiplyLongs(FlatVector vector, long factor) {
        long[] values = ((LongVector) vector).values();
        for (int row = 0; row < vector.size(); row++) {
            values[row] = Math.multiplyExact(values[row], factor);
        }
        return (LongVector) vector;
    }

    /** A duration is elapsed time, so it has no days, whose length depends on the time zone. */
    private static FlatVector convertDurations(FlatVector vector, TimeUnit unit) {
        long[] counts = ((LongVector) vector).values();
        VectorBuilder builder = VectorBuilder.create(DataType.INTERVAL, vector.size());
        for (int row = 0; row < vector.size(); row++) {
            long micros = unit == TimeUnit.NANOSECONDS
                    ? unit.toMicros(counts[row])
                    : Math.multiplyExact(counts[row], unit.toMicros(1));
            builder.appendValue(new Interval(0, 0, micros));
        }
        return builder.build();
    }

    private static DoubleVector convertToDoubles(FlatVector vector) {
        double[] values = Arrays.stream(((LongVector) vector).values(), 0, vector.size())
                .asDoubleStream()
                .toArray();
        return new DoubleVector(values, null, values.length);
    }

    private static FlatVector convertBoxedNumbers(FlatVector vector, DataType source, DataType target) {
        VectorBuilder builder = VectorBuilder.create(target, vector.size());
        for (int row = 0; row < vector.size(); row++) {
            Object value = Objects.requireNonNull(vector.getValue(source, row));
            builder.appendValue(value instanceof Long integer ? BigDecimal.valueOf(integer) : value);
        }
        return builder.build();
    }

    private static BytesVector trimTrailingSpaces(FlatVector vector) {
        BytesVector text = (BytesVector) vector;
        int[] lengths = text.lengths();
        for (int row = 0; row < text.size(); row++) {
            while (lengths[row] > 0 && text.data()[text.starts()[row] + lengths[row] - 1] == ' ') {
                lengths[row]--;
            }
        }
        return text;
    }
}
