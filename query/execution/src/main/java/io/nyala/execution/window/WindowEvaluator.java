package io.nyala.execution.window;

import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.plan.WindowCall;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.function.IntUnaryOperator;

/** One window call bound to a WindowInput. Thread-safe if the input is. */
@FunctionalInterface
interface WindowEvaluator {
    Vector evaluateRows(int firstRow, int rowCount);

    static WindowEvaluator create(WindowCall call, WindowInput input, PlanNodeContext context) {
        Segments partitions = input.partitions();
        Segments peers = input.peers();
        return switch (call.name()) {
            case "row_number" -> ofIntegers(row -> row - partitions.getStart(row) + 1);
            case "rank" -> ofIntegers(row -> peers.getStart(row) - partitions.getStart(row) + 1);
            case "dense_rank" -> ofIntegers(row -> peers.getId(row) - peers.getId(partitions.getStart(row)) + 1);
            case "percent_rank" ->
                ofFractions(
                        row -> peers.getStart(row) - partitions.getStart(row),
                        row -> Math.max(1, partitions.getEnd(row) - partitions.getStart(row) - 1));
            case "cume_dist" ->
                ofFractions(
                        row -> peers.getEnd(row) - partitions.getStart(row),
                        row -> partitions.getEnd(row) - partitions.getStart(row));
            case "ntile" ->
                new PositionFunctions(call, input, FilteredRows.create(call, input, context))::evaluateNtile;
            case "lag", "lead" ->
                new PositionFunctions(call, input, FilteredRows.create(call, input, context))::evaluateShift;
            case "first_value", "last_value", "nth_value" ->
                new PositionFunctions(call, input, FilteredRows.create(call, input, context))::evaluateFrameValue;
            default -> new FrameAggregator(call, input, context);
        };
    }

    /** Whether the evaluator of call uses WindowInput.peers. */
    static boolean readsPeers(WindowCall call) {
        return switch (call.name()) {
            case "row_number", "ntile", "lag", "lead" -> false;
            case "rank", "dense_rank", "percent_rank", "cume_dist" -> true;
            default -> call.frame().unit() != FrameUnit.ROWS || call.frame().exclusion() != Exclusion.NO_OTHERS;
        };
    }

    private static WindowEvaluator ofIntegers(IntUnaryOperator function) {
        return (firstRow, rowCount) -> {
            long[] values = new long[rowCount];
            for (int index = 0; index < rowCount; index++) {
                values[index] = function.applyAsInt(firstRow + index);
            }
            return new LongVector(values, null, rowCount);
        };
    }

    private static WindowEvaluator ofFractions(IntUnaryOperator numerator, IntUnaryOperator denominator) {
        return (firstRow, rowCount) -> {
            double[] values = new double[rowCount];
            for (int index = 0; index < rowCount; index++) {
                values[index] =
                        (double) numerator.applyAsInt(firstRow + index) / denominator.applyAsInt(firstRow + index);
            }
            return new DoubleVector(values, null, rowCount);
        };
    }
}
