package io.nyala.function.library.number;

import static io.nyala.common.SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET;

import io.nyala.common.NyalaException;
import io.nyala.function.cast.CastKernels;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.DecimalKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowFunction;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.UnboxedDecimalKernels;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.registry.Declarations;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Rounding, signs and buckets. */
public final class RoundingFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareFloatFunction("round", "The nearest integer, and the even one of two.", Math::rint)
                .markInfallible();
        FUNCTIONS
                .declareFloatFunction(
                        "trunc", "Rounds toward zero.", value -> value < 0 ? Math.ceil(value) : Math.floor(value))
                .markInfallible();
        FUNCTIONS.declareFloatFunction("floor", "Rounds down.", Math::floor).markInfallible();
        FUNCTIONS.declareFloatFunction("ceil ceiling", "Rounds up.", Math::ceil).markInfallible();
        FUNCTIONS
                .declareFloatFunction(
                        "sign", "-1, 0 or 1.", value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0)
                .markInfallible();
        declareRounding(
                "round(numeric, int4?) numeric", "Rounds to n decimals, half away from zero.", RoundingMode.HALF_UP);
        FUNCTIONS
                .declareStable("round(float8, int4) float8", "Rounds to n decimals, half away from zero.")
                .markFallback()
                .markInfallible()
                .bindKernel(_ -> RoundingFunctions::roundDoubles);
        FUNCTIONS
                .declareStable("$round_double(float8, int4) numeric", "round(value::numeric, n) for a constant n.")
                .markInternal()
                .bindKernel(CastKernels::bindRoundedCast);
        declareRounding("trunc(numeric, int4?) numeric", "Rounds toward zero to n decimals.", RoundingMode.DOWN);
        declareRounding("floor(numeric) numeric", "Rounds down.", RoundingMode.FLOOR);
        declareRounding("ceil ceiling(numeric) numeric", "Rounds up.", RoundingMode.CEILING);
        FUNCTIONS
                .declareStable("sign(numeric) numeric", "-1, 0 or 1.")
                .deriveResultType(_ -> DataType.ofNumeric(1, 0))
                .bindKernel(site -> site.getType(0).getPhysicalType() == PhysicalType.LONG
                        ? PrimitiveKernels.mapLongs(Long::signum)
                        : new RowKernel(
                                site,
                                true,
                                row -> BigDecimal.valueOf(row.getNumeric(0).signum())));
        FUNCTIONS
                .declareStable("scale(numeric) int4", "The number of decimals.")
                .evaluateRows(row -> row.getNumeric(0).scale());
        FUNCTIONS
                .declareStable(
                        "$with_scale(numeric, int4) numeric", "The same value with n decimals, which must suffice.")
                .markInternal()
                .markInfallible()
                .evaluateRows(row -> row.getNumeric(0).setScale((int) row.getLong(1), RoundingMode.DOWN));
        FUNCTIONS
                .declareStable(
                        "$mask_scale(numeric, int4) int4", "The second argument, or NULL where the first is NULL.")
                .markInternal()
                .markInfallible()
                .acceptNulls()
                .bindKernel(_ -> RoundingFunctions::maskScales);
        FUNCTIONS
                .declareStable("$fit_numeric(numeric, int4, int4) numeric", "A cast to any precision and scale.")
                .markInternal()
                .evaluateRows(row -> fitNumeric(row.getNumeric(0), row.getInt(1), row.getInt(2)));
        FUNCTIONS
                .declareStable("min_scale(numeric) int4", "The number of decimals without trailing zeros.")
                .evaluateRows(row ->
                        Math.max(0, row.getNumeric(0).stripTrailingZeros().scale()));
        FUNCTIONS
                .declareStable("trim_scale(numeric) numeric", "Removes trailing zero decimals.")
                .evaluateRows(row -> Decimals.normalizeValue(row.getNumeric(0).stripTrailingZeros()));
        FUNCTIONS
                .declareStable(
                        "width_bucket(N, N, N, int4) int4 for float8 numeric",
                        "The number of the value's bucket among n equal buckets between two bounds; 0 or n + 1 outside.")
                .evaluateRows(RoundingFunctions::findBucket);
    }

    private RoundingFunctions() {}

    private static void declareRounding(String signature, String description, RoundingMode mode) {
        FUNCTIONS
                .declareStable(signature, description)
                .deriveResultType(RoundingFunctions::getRoundedType)
                .bindKernel(site -> bindRounding(site, mode));
    }

    /** A fixed-scale value that is rounded to a constant number of decimals stays fixed-scale. */
    private static DataType getRoundedType(List<Expression> arguments) {
        DataType type = arguments.getFirst().type();
        long scale = findConstantScale(arguments);
        return type.isFixedNumeric() && scale >= 0 && scale <= DataType.MAX_PRECISION
                ? Decimals.getExactType(Decimals.getIntegerDigits(type) + (scale < type.scale() ? 1 : 0), (int) scale)
                : DataType.NUMERIC;
    }

    /** Returns -1 if the scale is not a constant. */
    private static long findConstantScale(List<Expression> arguments) {
        if (arguments.size() == 1) {
            return 0;
        }
        return arguments.get(1) instanceof Literal(Long scale, var _) ? scale : -1;
    }

    private static ScalarKernel bindRounding(CallSite site, RoundingMode mode) {
        RowFunction boxedFunction = row -> Decimals.normalizeValue(row.getNumeric(0)
                .setScale(Math.clamp(row.getInt(1, 0), -Decimals.MAX_INTEGER_DIGITS - 1, Decimals.MAX_SCALE), mode));
        if (!site.resultType().isFixedNumeric()) {
            boolean hasScale = site.arguments().size() > 1;
            return UnboxedDecimalKernels.bindOperation(
                    site, (value, scale) -> value.tryRound(hasScale ? scale.getLow() : 0, mode), boxedFunction);
        }
        ScalarKernel boxedKernel = new RowKernel(site, true, boxedFunction);
        int removedDigits = site.getType(0).scale() - site.resultType().scale();
        if (!site.resultType().isFixedNumeric() || removedDigits < 0 || removedDigits > DataType.MAX_LONG_PRECISION) {
            return boxedKernel;
        }
        return (arguments, rowCount) -> {
            long[] values = Vectors.findLongs(arguments[0]);
            return values == null
                    ? boxedKernel.evaluateRows(arguments, rowCount)
                    : Vectors.wrapLongs(
                            site.resultType(),
                            DecimalKernels.divideRounding(
                                    values, Decimals.getPowerOfTen(removedDigits), mode, rowCount),
                            arguments[0].nulls(),
                            rowCount);
        };
    }

    /** A value that is too large to scale has no decimals to round. */
    private static FlatVector roundDoubles(FlatVector[] arguments, int rowCount) {
        double[] values = Vectors.getDoubles(arguments[0]);
        long[] scales = Vectors.getLongs(arguments[1]);
        double[] result = new double[rowCount];
        double factor = 1;
        for (int row = 0; row < rowCount; row++) {
            if (row == 0 || scales[row] != scales[row - 1]) {
                factor = Math.pow(10, Math.abs((double) scales[row]));
            }
            double scaled = scales[row] < 0 ? values[row] / factor : values[row] * factor;
            double rounded = Math.abs(scaled - Math.rint(scaled)) == 0.5
                    ? scaled + Math.copySign(0.5, scaled)
                    : Math.rint(scaled);
            rounded = scales[row] >= 0 ? rounded / factor : rounded == 0 ? rounded : rounded * factor;
            // From 15 digits on, the error of scaling reaches the digit that decides. No double has more than 17.
            if (Math.abs(scaled) >= 1e14 && Math.abs(scaled) < 1e17) {
                rounded = BigDecimal.valueOf(values[row])
                        .setScale((int) scales[row], RoundingMode.HALF_UP)
                        .doubleValue();
            }
            result[row] = Double.isFinite(rounded) && Math.abs(scaled) < 1e17 ? rounded : values[row];
        }
        return new DoubleVector(result, Vectors.mergeNulls(arguments, rowCount), rowCount);
    }

    private static BigDecimal fitNumeric(BigDecimal value, int precision, int scale) {
        BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
        if (rounded.precision() > precision) {
            throw Decimals.createOverflowError(new DataType(TypeKind.NUMERIC, precision, scale, List.of()));
        }
        return Decimals.normalizeValue(rounded);
    }

    private static FlatVector maskScales(FlatVector[] arguments, int rowCount) {
        return arguments[1].withNulls(arguments[0].nulls());
    }

    private static long findBucket(Row row) {
        boolean isFloat = row.getType(0).kind() == TypeKind.DOUBLE;
        long bucketCount = row.getLong(3);
        int direction = Integer.signum(Values.compareValues(row.getValue(2), row.getValue(1)));
        if (bucketCount <= 0
                || direction == 0
                || (isFloat
                        && (Double.isNaN(row.getDouble(0))
                                || !Double.isFinite(row.getDouble(1))
                                || !Double.isFinite(row.getDouble(2))))) {
            throw new NyalaException(
                    INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
                    "width_bucket requires a positive count, two different finite bounds, and an operand other than NaN");
        }
        if (Integer.signum(Values.compareValues(row.getValue(1), row.getValue(0))) == direction) {
            return 0;
        }
        if (Integer.signum(Values.compareValues(row.getValue(2), row.getValue(0))) != direction) {
            return Integers.checkRange(bucketCount + 1, TypeKind.INTEGER);
        }
        if (isFloat) {
            return Integers.roundDouble(
                    Math.floor(bucketCount
                                    * (row.getDouble(0) - row.getDouble(1))
                                    / (row.getDouble(2) - row.getDouble(1)))
                            + 1,
                    TypeKind.INTEGER);
        }
        BigDecimal offset = row.getNumeric(0).subtract(row.getNumeric(1)).multiply(BigDecimal.valueOf(bucketCount));
        return offset.divide(row.getNumeric(2).subtract(row.getNumeric(1)), 0, RoundingMode.DOWN)
                        .longValue()
                + 1;
    }
}
