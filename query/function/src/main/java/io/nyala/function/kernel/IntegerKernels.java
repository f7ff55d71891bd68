package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.function.number.Integers;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.TypeKind;

/** Arithmetic on smallint, integer and bigint, with overflow errors. */
public final class IntegerKernels {
    private IntegerKernels() {}

    public static ScalarKernel bindArithmetic(ArithmeticOperator operator, TypeKind kind) {
        ScalarKernel checkedKernel = PrimitiveKernels.combineLongs(
                (left, right) -> Integers.applyChecked(operator::applyExact, left, right, kind));
        return (arguments, rowCount) -> {
            long[] result = new long[rowCount];
            int bitCount = operator.applyWrapping(
                    Vectors.getLongs(arguments[0]), Vectors.getLongs(arguments[1]), result, rowCount);
            return bitCount <= Integers.getMagnitudeBits(kind)
                    ? new LongVector(result, Vectors.mergeNulls(arguments, rowCount), rowCount)
                    : checkedKernel.evaluateRows(arguments, rowCount);
        };
    }

    public static ScalarKernel bindDivision(TypeKind kind, boolean returnsRemainder) {
        return (arguments, rowCount) -> divideLongs(arguments, rowCount, kind, returnsRemainder);
    }

    private static LongVector divideLongs(
            FlatVector[] arguments, int rowCount, TypeKind kind, boolean returnsRemainder) {
        long[] dividends = Vectors.getLongs(arguments[0]);
        long[] divisors = Vectors.getLongs(arguments[1]);
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long divisor = divisors[row];
            if (divisor != 0 && divisor != -1) {
                result[row] = returnsRemainder ? dividends[row] % divisor : dividends[row] / divisor;
            } else if (nulls == null || !nulls[row]) {
                if (divisor == 0) {
                    throw Integers.createDivisionByZeroError();
                }
                result[row] =
                        returnsRemainder ? 0 : Integers.applyChecked(Math::subtractExact, 0, dividends[row], kind);
            }
        }
        return new LongVector(result, nulls, rowCount);
    }
}
