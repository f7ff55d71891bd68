package io.nyala.function.library.aggregate;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.number.Decimals;
import io.nyala.vector.type.DataType;
import java.util.List;

/**
 * Finds the calls of sum and avg for which 38 digits may not suffice. The analyzer casts their argument to unconstrained
 * numeric, and the optimizer then selects SUM or AVERAGE, which box no row. See journal/wide-sums.md.
 */
public final class WideSums {
    public static final String SUM = "$wide_sum";
    public static final String AVERAGE = "$wide_avg";

    private WideSums() {}

    /** A sum is capped at 38 digits under the same condition as a product, because a fixed-scale result is faster to use. */
    public static boolean needsWideSum(String functionName, DataType argumentType) {
        if (!argumentType.isFixedNumeric()) {
            return false;
        }
        int integerDigits = Decimals.getSumIntegerDigits(argumentType);
        return switch (functionName) {
            case "sum" ->
                !Decimals.getArithmeticType(integerDigits, argumentType.scale()).isFixedNumeric();
            case "avg" ->
                !Decimals.getExactType(integerDigits, argumentType.scale()).isFixedNumeric();
            default -> false;
        };
    }

    /** Returns an aggregate or window call, with an unconstrained argument if it needs a wide sum. */
    public static Call widenArgument(Call call) {
        List<Expression> arguments = call.arguments();
        return arguments.size() == 1
                        && needsWideSum(call.name(), arguments.getFirst().type())
                ? new Call(
                        call.name(), List.of(new Cast(arguments.getFirst(), DataType.NUMERIC, false)), DataType.NUMERIC)
                : call;
    }
}
