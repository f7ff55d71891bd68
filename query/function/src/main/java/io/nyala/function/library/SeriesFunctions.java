package io.nyala.function.library;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SetFunction;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.registry.Declarations;
import io.nyala.vector.LongVectorBuilder;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** generate_series. */
final class SeriesFunctions {
    static final Declarations FUNCTIONS = new Declarations();

    private static final String NAME = "generate_series";

    static {
        FUNCTIONS
                .declareStable(
                        "generate_series(N, N, N?) N for int4 int8",
                        "The values from start to stop, by a step of 1 unless given.")
                .bindSetFunction(types -> new IntegerSeries(types.getFirst()));
        FUNCTIONS
                .declareStable(
                        "generate_series(numeric, numeric, numeric?) numeric",
                        "The values from start to stop, by a step of 1 unless given.")
                .bindSetFunction(BoxedSetFunction.createFactory(NAME, _ -> DataType.NUMERIC, row -> {
                    BigDecimal step = row.getCount() > 2 ? row.getNumeric(2) : BigDecimal.ONE;
                    return iterateValues(row.getNumeric(0), row.getNumeric(1), step.signum(), step::add);
                }));
        FUNCTIONS
                .declareStable(
                        "generate_series(N, N, interval) N for timestamp timestamptz",
                        "The timestamps from start to stop, by a step.")
                .bindSetFunction(BoxedSetFunction.createFactory(NAME, List::getFirst, row -> {
                    Interval step = row.getInterval(2);
                    return iterateValues(
                            row.getLong(0),
                            row.getLong(1),
                            step.compareTo(Intervals.ZERO),
                            value -> Timestamps.addInterval(value, step, row.getZone(0)));
                }));
    }

    private SeriesFunctions() {}

    private static <T extends Comparable<T>> Iterator<T> iterateValues(
            T start, T stop, int direction, UnaryOperator<T> successor) {
        checkStep(direction);
        return Stream.iterate(
                        start,
                        value -> direction > 0 ? value.compareTo(stop) <= 0 : value.compareTo(stop) >= 0,
                        successor)
                .iterator();
    }

    private static void checkStep(long step) {
        if (step == 0) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
    }

    private record IntegerSeries(DataType type) implements SetFunction {
        @Override
        public List<String> getOutputNames() {
            return List.of(NAME);
        }

        @Override
        public List<DataType> getOutputTypes() {
            return List.of(type);
        }

        @Override
        public Cursor openCursor(Vector[] arguments, int row, EvaluationContext context) {
            long[] values = {0, 0, 1};
            for (int index = 0; index < arguments.length; index++) {
                if (!(arguments[index].getValue(type, row) instanceof Long value)) {
                    return (_, _) -> 0;
                }
                values[index] = value;
            }
            checkStep(values[2]);
            return new IntegerCursor(values[0], values[1], values[2]);
        }
    }

    private static final class IntegerCursor implements SetFunction.Cursor {
        private final long step;
        private long next;
        /** An unsigned count, saturated at 2^64 - 1. */
        private long remainingCount;

        IntegerCursor(long start, long stop, long step) {
            this.step = step;
            next = start;
            if (step > 0 ? start <= stop : start >= stop) {
                long stepCount = Long.divideUnsigned(step > 0 ? stop - start : start - stop, Math.abs(step));
                remainingCount = stepCount == -1 ? stepCount : stepCount + 1;
            }
        }

        @Override
        public int appendRows(VectorBuilder[] outputs, int maxRowCount) {
            int rowCount = remainingCount < 0 ? maxRowCount : (int) Math.min(remainingCount, maxRowCount);
            LongVectorBuilder output = (LongVectorBuilder) outputs[0];
            for (int index = 0; index < rowCount; index++) {
                output.appendLong(next + index * step);
            }
            next += rowCount * step;
            remainingCount -= rowCount;
            return rowCount;
        }
    }
}
