package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.function.number.Decimal128;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.UnboxedDecimals;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.math.RoundingMode;
import java.util.Arrays;

/** Computes the sign of a / b - c for numerics. Only the rows that floating-point arithmetic cannot decide are divided exactly. */
public final class QuotientComparison implements ScalarKernel {
    /** Exceeds the rounding of an exact quotient, which has at least 16 digits, plus the errors of all estimates. */
    private static final double RELATIVE_MARGIN = 1e-13;

    private final CallSite site;
    private final ScalarKernel division;

    public QuotientComparison(CallSite site) {
        this.site = site;
        division = DecimalKernels.bindDivision(
                new CallSite("/", site.arguments().subList(0, 2), DataType.NUMERIC, site.context()),
                -1,
                RoundingMode.HALF_UP);
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        double[] dividends = approximateValues(arguments, 0, rowCount);
        double[] divisors = approximateValues(arguments, 1, rowCount);
        double[] bounds = approximateValues(arguments, 2, rowCount);
        boolean[] quotientNulls = Vectors.mergeNulls(Arrays.copyOf(arguments, 2), rowCount);
        long[] signs = new long[rowCount];
        int[] undecidedRows = new int[rowCount];
        int undecidedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            double quotient = dividends[row] / divisors[row];
            double difference = quotient - bounds[row];
            signs[row] = Double.doubleToRawLongBits(difference) >> 63 | 1;
            // An infinite or NaN quotient is undecided too.
            if (!(Math.abs(difference) > Math.abs(quotient) * RELATIVE_MARGIN)) {
                undecidedRows[undecidedCount++] = row;
            }
        }
        undecidedCount = Vectors.removeNulls(quotientNulls, undecidedRows, undecidedCount);
        if (undecidedCount > 0) {
            compareExactly(arguments, undecidedRows, undecidedCount, signs);
        }
        return new LongVector(signs, Vectors.mergeNulls(arguments, rowCount), rowCount);
    }

    private void compareExactly(FlatVector[] arguments, int[] rows, int rowCount, long[] signs) {
        FlatVector[] operands = {arguments[0].gatherRows(rows, rowCount), arguments[1].gatherRows(rows, rowCount)};
        ObjectVector quotients = (ObjectVector) division.evaluateRows(operands, rowCount);
        ObjectVector bounds = (ObjectVector) arguments[2].gatherRows(rows, rowCount);
        long[] orders =
                UnboxedDecimalKernels.compareValues(quotients, bounds, RowRanges.getSequence(rowCount), rowCount);
        for (int index = 0; index < rowCount; index++) {
            signs[rows[index]] =
                    Long.signum(orders != null ? orders[index] : Values.compareRows(quotients, index, bounds, index));
        }
    }

    /** Returns NaN for every row if some value does not fit a Decimal128. */
    private double[] approximateValues(FlatVector[] arguments, int argumentIndex, int rowCount) {
        int scale = site.getType(argumentIndex).scale();
        FlatVector doubles = DecimalKernels.convertToDoubles(arguments[argumentIndex], scale, rowCount);
        if (doubles != null) {
            return Vectors.getDoubles(doubles);
        }
        UnboxedDecimals decimals = UnboxedDecimalKernels.unboxValues(arguments[argumentIndex], scale, rowCount);
        double[] estimates = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            estimates[row] = decimals == null ? Double.NaN : Decimal128.approximateValue(decimals, row);
        }
        return estimates;
    }
}
