package io.nyala.function.cast;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.kernel.CalendarKernels;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.DecimalKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.UnboxedDecimalKernels;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.text.ArrayColumnText;
import io.nyala.function.text.ColumnText;
import io.nyala.function.text.JsonValidator;
import io.nyala.function.text.JsonbNormalizer;
import io.nyala.function.text.PlainTextParser;
import io.nyala.function.type.CastRules;
import io.nyala.function.type.Padding;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds a cast to a primitive loop, or to ValueCasts if it has none. */
public final class CastKernels {

    private CastKernels() {}

    public static ScalarKernel bindCast(Cast cast, EvaluationContext context) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        if (!target.children().isEmpty() && CastRules.convertsChildren(source, target)) {
            UnaryOperator<FlatVector> conversion = NestedCasts.bindConversion(source, target, (from, to) -> {
                ScalarKernel kernel =
                        bindCast(new Cast(new Expression.Column(0, "element", from), to, cast.isExplicit()), context);
                return CastRules.isRelabeling(from, to)
                        ? UnaryOperator.identity()
                        : values -> kernel.evaluateRows(new FlatVector[] {values}, values.size());
            });
            return (arguments, rowCount) -> conversion.apply(Vectors.truncateVector(arguments[0], rowCount));
        }
        ScalarKernel boxedKernel = new RowKernel(
                new CallSite("cast", List.of(cast.operand()), target, context),
                true,
                row -> ValueCasts.castValue(row.getValue(0), source, target, cast.isExplicit(), context));
        if (Decimals.isFixedPoint(source) && Decimals.isFixedPoint(target)) {
            return addFallback(
                    (arguments, rowCount) -> DecimalKernels.rescaleNarrowValues(arguments[0], source, target, rowCount),
                    boxedKernel);
        }
        if (Decimals.isFixedPoint(source) && target.equals(DataType.NUMERIC)) {
            return addFallback(
                    (arguments, rowCount) ->
                            UnboxedDecimalKernels.convertToUnconstrained(arguments[0], source.scale(), rowCount),
                    boxedKernel);
        }
        if (source.equals(DataType.NUMERIC) && Decimals.isFixedPoint(target)) {
            DataType roundedType = DataType.ofNumeric(DataType.MAX_PRECISION, target.scale());
            return addFallback(
                    (arguments, rowCount) -> {
                        FlatVector rounded = UnboxedDecimalKernels.roundToLongs(arguments[0], target.scale(), rowCount);
                        return rounded == null
                                ? null
                                : DecimalKernels.rescaleNarrowValues(rounded, roundedType, target, rowCount);
                    },
                    boxedKernel);
        }
        if ((source.kind().isInteger() || source.kind() == TypeKind.NUMERIC) && target.kind() == TypeKind.DOUBLE) {
            return addFallback(
                    (arguments, rowCount) -> DecimalKernels.convertToDoubles(arguments[0], source.scale(), rowCount),
                    addFallback(
                            (arguments, rowCount) ->
                                    UnboxedDecimalKernels.convertToDoubles(arguments[0], source.scale(), rowCount),
                            boxedKernel));
        }
        if (source.kind() == TypeKind.DOUBLE
                && target.isFixedNumeric()
                && target.scale() <= DataType.MAX_LONG_PRECISION) {
            return addFallback(
                    (arguments, rowCount) -> scaleDoubles((DoubleVector) arguments[0], target, rowCount), boxedKernel);
        }
        if (source.kind().isCharacter() && PlainTextParser.supportsType(target)) {
            return (arguments, rowCount) ->
                    PlainTextParser.parseVector((BytesVector) arguments[0], target, rowCount, context);
        }
        if (source.kind().isCharacter() && target.kind() == TypeKind.DOUBLE) {
            return (arguments, rowCount) -> PlainTextParser.parseDoubles((BytesVector) arguments[0], rowCount);
        }
        if ((source.kind() == TypeKind.TEXT
                        || source.kind() == TypeKind.VARCHAR
                        || source.kind().isJson())
                && target.kind().isJson()) {
            return (arguments, rowCount) ->
                    convertToJson((BytesVector) arguments[0], source.kind(), target.kind(), rowCount);
        }
        if (source.kind().isJson() && target.equals(DataType.TEXT)) {
            return (arguments, _) -> arguments[0];
        }
        if (source.kind().isFloatingPoint() && target.kind().isInteger()) {
            return PrimitiveKernels.mapDoublesToLongs(value -> Integers.roundDouble(value, target.kind()));
        }
        if (source.kind().isInteger() && target.kind() == TypeKind.REAL) {
            return (arguments, rowCount) -> convertToReals(arguments[0], rowCount);
        }
        if (source.kind() == TypeKind.BOOLEAN && target.kind() == TypeKind.INTEGER) {
            return (arguments, _) -> arguments[0];
        }
        if (TypeCategory.of(source.kind()) == TypeCategory.DATETIME
                && TypeCategory.of(target.kind()) == TypeCategory.DATETIME) {
            TimeZone zone = TimeZone.of(context.zone());
            TimeZone sourceZone = source.kind() == TypeKind.TIMESTAMPTZ ? zone : TimeZone.UTC;
            LongUnaryOperator conversion = ValueCasts.getDateTimeConversion(source.kind(), target.kind(), zone);
            return target.kind() == TypeKind.DATE
                    ? (arguments, rowCount) ->
                            CalendarKernels.mapSteps(arguments[0], rowCount, MICROS_PER_DAY, sourceZone, conversion)
                    : PrimitiveKernels.mapLongs(conversion);
        }
        if (source.kind() == TypeKind.CHAR && target.equals(DataType.TEXT)) {
            return (arguments, _) -> Padding.removeVectorPadding(arguments[0], source);
        }
        if (source.kind() == TypeKind.INTERNAL_CHAR && target.kind() == TypeKind.CHAR) {
            return boxedKernel;
        }
        if (source.kind().isCharacter() && target.equals(DataType.of(TypeKind.CHAR))) {
            return (arguments, _) -> ColumnText.formatVector(source, arguments[0], context);
        }
        if (source.kind().isCharacter() && !Padding.holdsPadding(source) && target.kind() == TypeKind.VARCHAR) {
            return (arguments, rowCount) -> getMaxLength((BytesVector) arguments[0], rowCount) <= target.precision()
                    ? arguments[0]
                    : boxedKernel.evaluateRows(arguments, rowCount);
        }
        if (target.equals(DataType.TEXT)
                && (ArrayColumnText.supportsType(source)
                        || (ColumnText.hasDirectFormat(source) && source.kind() != TypeKind.BOOLEAN))) {
            return (arguments, _) -> ColumnText.formatVector(source, arguments[0], context);
        }
        return boxedKernel;
    }

    /** Binds round(value::numeric, scale) of a double and a constant scale of at most 18. */
    public static ScalarKernel bindRoundedCast(CallSite site) {
        int scale = ((Long) requireNonNull(site.findLiteral(1))).intValue();
        DataType narrowType = DataType.ofNumeric(DataType.MAX_LONG_PRECISION, scale);
        return addFallback(
                (arguments, rowCount) -> {
                    FlatVector scaled = scaleDoubles((DoubleVector) arguments[0], narrowType, rowCount);
                    return scaled == null
                            ? null
                            : UnboxedDecimalKernels.convertToUnconstrained(scaled, scale, rowCount);
                },
                new RowKernel(
                        site,
                        true,
                        row -> ((BigDecimal) ValueCasts.castValue(
                                        row.getValue(0), DataType.DOUBLE, DataType.NUMERIC, true, site.context()))
                                .setScale(scale, RoundingMode.HALF_UP)));
    }

    /** Binds a cast that gives NULL for a data exception. Only a batch that fails is converted row by row. */
    public static ScalarKernel bindTryCast(Expression operand, DataType target, EvaluationContext context) {
        ScalarKernel batchKernel = bindCast(new Cast(operand, target, true), context);
        ScalarKernel boxedKernel = new RowKernel(
                new CallSite("cast", List.of(operand), target, context),
                true,
                row -> tryConversion(
                        () -> ValueCasts.castValue(row.getValue(0), operand.type(), target, true, context)));
        return (arguments, rowCount) -> {
            FlatVector[] values = {arguments[0]};
            FlatVector result = tryConversion(() -> batchKernel.evaluateRows(values, rowCount));
            return result != null ? result : boxedKernel.evaluateRows(values, rowCount);
        };
    }

    private static <T> @Nullable T tryConversion(Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (NyalaException exception) {
            if (!exception.getSqlState().isDataException()) {
                throw exception;
            }
            return null;
        }
    }

    /** partialKernel returns null for a batch that it cannot convert. */
    private static ScalarKernel addFallback(
            BiFunction<FlatVector[], Integer, @Nullable FlatVector> partialKernel, ScalarKernel boxedKernel) {
        return (arguments, rowCount) -> {
            FlatVector result = partialKernel.apply(arguments, rowCount);
            return result != null ? result : boxedKernel.evaluateRows(arguments, rowCount);
        };
    }

    public static BytesVector convertToJson(BytesVector input, TypeKind source, TypeKind target, int rowCount) {
        for (int row = 0; row < rowCount && !source.isJson(); row++) {
            if (!input.isNull(row)) {
                EvaluationBudget.checkCancellation(input.lengths()[row]);
                JsonValidator.validateJson(
                        input.data(), input.starts()[row], input.starts()[row] + input.lengths()[row]);
            }
        }
        if (target == TypeKind.JSON) {
            return input;
        }
        TextColumnWriter output = new TextColumnWriter(rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (!input.isNull(row)) {
                JsonbNormalizer.appendJsonb(
                        input.data(), input.starts()[row], input.starts()[row] + input.lengths()[row], output);
            }
            output.finishRow();
        }
        return output.buildVector(input.nulls());
    }

    private static DoubleVector convertToReals(FlatVector input, int rowCount) {
        long[] values = Vectors.getLongs(input);
        double[] result = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = (float) values[row];
        }
        return new DoubleVector(result, input.nulls(), rowCount);
    }

    /**
     * PostgreSQL rounds a double to 15 digits before it rounds to the scale. Below 10^13 that matters only for a value
     * near the middle of two results, which takes the exact path. Returns null if some value is larger.
     */
    private static @Nullable FlatVector scaleDoubles(DoubleVector input, DataType target, int rowCount) {
        double factor = (double) Decimals.getPowerOfTen(target.scale());
        double limit = (double) Decimals.getPowerOfTen(Math.min(target.precision(), 13)) - 1;
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            double scaled = input.isNull(row) ? 0 : input.values()[row] * factor;
            double rounded = Math.rint(scaled);
            if (!(Math.abs(scaled) < limit)) {
                return null;
            }
            result[row] = 0.5 - Math.abs(scaled - rounded) > Math.abs(scaled) * 1e-14
                    ? (long) rounded
                    : Decimals.fitValue(Decimals.convertDouble(input.values()[row], 15), target)
                            .unscaledValue()
                            .longValue();
        }
        return Vectors.wrapLongs(target, result, input.nulls(), rowCount);
    }

    private static int getMaxLength(BytesVector input, int rowCount) {
        int maxLength = 0;
        for (int row = 0; row < rowCount; row++) {
            maxLength = Math.max(maxLength, input.lengths()[row]);
        }
        return maxLength;
    }
}
