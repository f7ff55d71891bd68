package io.nyala.function.library.datetime;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;

import io.nyala.function.datetime.Intervals;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.kernel.ArithmeticOperator;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.IntegerKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operators of dates, times, timestamps and intervals. */
public final class DateTimeArithmeticFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareDateOperators();
        declareTimestampOperators();
        declareIntervalOperators();
        FUNCTIONS
                .declareStable(
                        "age(N, N) interval for timestamp timestamptz",
                        "The first argument minus the second, in years, months and days.")
                .evaluateRows(row -> Timestamps.computeAge(row.getLong(0), row.getLong(1), row.getZone(0)));
        FUNCTIONS
                .declareStable(
                        "age(N) interval for timestamp timestamptz",
                        "The start of the current date minus the argument.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "age",
                        new Cast(
                                FunctionCatalog.buildCall("current_date"),
                                arguments.getFirst().type(),
                                false),
                        arguments.getFirst()));
        FUNCTIONS
                .declareStable(
                        "overlaps(N, N, N, N) bool for timestamp timestamptz time",
                        "(start, end) OVERLAPS (start, end): whether two half-open periods share an instant.")
                .acceptNulls()
                .evaluateRows(DateTimeArithmeticFunctions::testOverlap);
        for (String parameters : List.of("N, interval, N, interval", "N, interval, N, N", "N, N, N, interval")) {
            FUNCTIONS
                    .declareStable(
                            "overlaps(" + parameters + ") bool for timestamp timestamptz time",
                            "OVERLAPS with a length instead of an end.")
                    .rewriteCall(arguments -> FunctionCatalog.buildCall(
                            "overlaps",
                            arguments.get(0),
                            buildPeriodEnd(arguments, 0),
                            arguments.get(2),
                            buildPeriodEnd(arguments, 2)));
        }
    }

    private DateTimeArithmeticFunctions() {}

    private static void declareDateOperators() {
        FUNCTIONS
                .declareStable("+(date, int4) date", "Adds days.")
                .bindKernel(_ -> PrimitiveKernels.combineLongs((date, days) -> Timestamps.checkDate(date + days)));
        FUNCTIONS
                .declareStable("-(date, int4) date", "Subtracts days.")
                .bindKernel(_ -> PrimitiveKernels.combineLongs((date, days) -> Timestamps.checkDate(date - days)));
        FUNCTIONS
                .declareStable("-(date, date) int4", "The difference in days.")
                .bindKernel(_ -> IntegerKernels.bindArithmetic(ArithmeticOperator.SUBTRACT, TypeKind.INTEGER));
        for (String symbol : List.of("+", "-")) {
            FUNCTIONS
                    .declareStable(
                            symbol + "(date, interval) timestamp", "Moves the start of the date by the interval.")
                    .rewriteCall(arguments -> FunctionCatalog.buildCall(
                            symbol, new Cast(arguments.get(0), DataType.TIMESTAMP, false), arguments.get(1)));
        }
        FUNCTIONS
                .declareStable("+(date, time) timestamp", "Combines a date and a time of day.")
                .bindKernel(_ -> PrimitiveKernels.combineLongs(
                        (date, time) -> Timestamps.addMicros(Timestamps.convertDate(date), time)));
        FUNCTIONS
                .declareStable("+(N, date) any for int4 interval time", "As with the operands exchanged.")
                .markInternal()
                .rewriteCall(arguments -> swapOperands("+", arguments));
    }

    private static void declareTimestampOperators() {
        FUNCTIONS
                .declareStable(
                        "+(N, interval) N for timestamp timestamptz",
                        "Adds the months and days in local time, and then the rest.")
                .bindKernel(DateTimeArithmeticFunctions::bindIntervalAddition);
        FUNCTIONS
                .declareStable("+(time, interval) time", "Adds the interval, wrapping around midnight.")
                .evaluateRows(row ->
                        Math.floorMod(row.getLong(0) + row.getInterval(1).micros() % MICROS_PER_DAY, MICROS_PER_DAY));
        FUNCTIONS
                .declareStable("+(interval, N) N for timestamp timestamptz time", "As with the operands exchanged.")
                .markInternal()
                .rewriteCall(arguments -> swapOperands("+", arguments));
        FUNCTIONS
                .declareStable("-(N, interval) N for timestamp timestamptz time interval", "Adds the negated interval.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "+", arguments.get(0), FunctionCatalog.buildCall("-", arguments.get(1))));
        FUNCTIONS
                .declareStable(
                        "-(N, N) interval for timestamp timestamptz", "The difference, in days of 24 hours and a time.")
                .evaluateRows(row -> Timestamps.subtractTimestamps(row.getLong(0), row.getLong(1)));
        FUNCTIONS
                .declareStable("-(time, time) interval", "The difference.")
                .evaluateRows(row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
    }

    private static void declareIntervalOperators() {
        FUNCTIONS
                .declareStable("+(interval, interval) interval", "Sum.")
                .evaluateRows(row -> Intervals.addIntervals(row.getInterval(0), row.getInterval(1)));
        FUNCTIONS
                .declareStable("-(interval) interval", "Negation.")
                .evaluateRows(row -> Intervals.negateInterval(row.getInterval(0)));
        FUNCTIONS
                .declareStable("*(interval, float8) interval", "Product.")
                .evaluateRows(row -> Intervals.multiplyInterval(row.getInterval(0), row.getDouble(1)));
        FUNCTIONS
                .declareStable("*(float8, interval) interval", "Product.")
                .markInternal()
                .rewriteCall(arguments -> swapOperands("*", arguments));
        FUNCTIONS
                .declareStable("/(interval, float8) interval", "Quotient.")
                .evaluateRows(row -> Intervals.divideInterval(row.getInterval(0), row.getDouble(1)));
        FUNCTIONS
                .declareStable("justify_days(interval) interval", "Converts each 30 days to a month.")
                .evaluateRows(row -> Intervals.justifyDays(row.getInterval(0)));
        FUNCTIONS
                .declareStable("justify_hours(interval) interval", "Converts each 24 hours to a day.")
                .evaluateRows(row -> Intervals.justifyHours(row.getInterval(0)));
        FUNCTIONS
                .declareStable(
                        "justify_interval(interval) interval",
                        "Applies both conversions, and gives all fields one sign.")
                .evaluateRows(row -> Intervals.justifyInterval(row.getInterval(0)));
    }

    private static Expression swapOperands(String symbol, List<Expression> operands) {
        return FunctionCatalog.buildCall(symbol, operands.get(1), operands.get(0));
    }

    private static ScalarKernel bindIntervalAddition(CallSite site) {
        TimeZone zone = site.getZone(0);
        if (site.findLiteral(1) instanceof Interval interval) {
            return (arguments, rowCount) -> PrimitiveKernels.mapLongs(
                    arguments[0], rowCount, timestamp -> Timestamps.addInterval(timestamp, interval, zone));
        }
        return new RowKernel(site, true, row -> Timestamps.addInterval(row.getLong(0), row.getInterval(1), zone));
    }

    private static Expression buildPeriodEnd(List<Expression> arguments, int startIndex) {
        Expression end = arguments.get(startIndex + 1);
        return end.type().kind() == TypeKind.INTERVAL
                ? FunctionCatalog.buildCall("+", arguments.get(startIndex), end)
                : end;
    }

    /** Each period is sorted with NULL last. The result is known despite a NULL end only if the other period contains its start. */
    private static @Nullable Boolean testOverlap(Row row) {
        List<Object> values = row.getValues();
        values.subList(0, 2).sort(Values::compareValues);
        values.subList(2, 4).sort(Values::compareValues);
        if (values.get(0) == null || values.get(2) == null) {
            return null;
        }
        int startOrder = Values.compareValues(values.get(0), values.get(2));
        Object earlierEnd = values.get(startOrder < 0 ? 1 : 3);
        if (startOrder != 0
                && earlierEnd != null
                && Values.compareValues(values.get(startOrder < 0 ? 2 : 0), earlierEnd) < 0) {
            return true;
        }
        return values.contains(null) ? null : startOrder == 0;
    }
}
