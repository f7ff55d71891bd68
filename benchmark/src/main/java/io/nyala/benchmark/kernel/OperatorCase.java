package io.nyala.benchmark.kernel;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.Fragment;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/** An operator and the distribution of its key. Each input has the key and one bigint. */
public enum OperatorCase {
    GROUP_FEW_INTEGERS(Operation.GROUP, Keys.DENSE, 1000),
    GROUP_DENSE_INTEGERS(Operation.GROUP, Keys.DENSE, 200_000),
    GROUP_SPARSE_INTEGERS(Operation.GROUP, Keys.SPARSE, 200_000),
    GROUP_CLUSTERED_INTEGERS(Operation.GROUP, Keys.CLUSTERED, 200_000),
    GROUP_UNIQUE_INTEGERS(Operation.GROUP, Keys.SPARSE, Integer.MAX_VALUE),
    GROUP_FEW_STRINGS(Operation.GROUP, Keys.TEXT, 1000),
    GROUP_MANY_STRINGS(Operation.GROUP, Keys.TEXT, 200_000),
    JOIN_SMALL_DENSE(Operation.JOIN, Keys.DENSE, 1000),
    JOIN_LARGE_DENSE(Operation.JOIN, Keys.DENSE, 200_000),
    JOIN_SMALL_SPARSE(Operation.JOIN, Keys.SPARSE, 1000),
    JOIN_LARGE_SPARSE(Operation.JOIN, Keys.SPARSE, 200_000),
    JOIN_STRINGS(Operation.JOIN, Keys.TEXT, 200_000),
    SORT_INTEGERS(Operation.SORT, Keys.SPARSE, Integer.MAX_VALUE),
    SORT_STRINGS(Operation.SORT, Keys.TEXT, Integer.MAX_VALUE),
    TOP_INTEGERS(Operation.TOP, Keys.SPARSE, Integer.MAX_VALUE),
    SHUFFLE_INTEGERS(Operation.SHUFFLE, Keys.DENSE, 200_000),
    SHUFFLE_STRINGS(Operation.SHUFFLE, Keys.TEXT, 200_000);

    static final int ROW_COUNT = 1 << 21;

    private enum Operation {
        GROUP,
        JOIN,
        SORT,
        TOP,
        SHUFFLE
    }

    private enum Keys {
        DENSE,
        SPARSE,
        CLUSTERED,
        TEXT
    }

    private final Operation operation;
    private final Keys keys;
    private final int distinctCount;

    OperatorCase(Operation operation, Keys keys, int distinctCount) {
        this.operation = operation;
        this.keys = keys;
        this.distinctCount = distinctCount;
    }

    /** Returns the batches by scan id: the input, and for a join the build side, which has each key once. */
    List<List<Batch>> createTables() {
        SplittableRandom random = new SplittableRandom(1);
        IntUnaryOperator keyIndexes =
                keys == Keys.CLUSTERED ? row -> row / (ROW_COUNT / distinctCount) : _ -> random.nextInt(distinctCount);
        return List.of(
                createBatches(ROW_COUNT, keyIndexes),
                createBatches(operation == Operation.JOIN ? distinctCount : 0, row -> row));
    }

    Fragment createFragment() {
        PlanNode input = createScan(0);
        Column key = input.getOutputColumns().getFirst();
        List<SortKey> order = List.of(new SortKey(key, false, false));
        PlanNode root = switch (operation) {
            case GROUP -> sumValues(input, List.of(key));
            case JOIN -> {
                PlanNode build = createScan(1);
                JoinKey joinKey = new JoinKey(key, build.getOutputColumns().getFirst(), JoinKey.NullMatching.NEVER);
                yield sumValues(
                        new PlanNode.Join(JoinKind.INNER, input, build, List.of(joinKey), Literal.TRUE, null),
                        List.of());
            }
            case SORT -> new PlanNode.Sort(input, order);
            case TOP -> new PlanNode.TopN(input, order, 100);
            case SHUFFLE -> input;
        };
        Fragment.Output output = operation == Operation.SHUFFLE ? Fragment.Output.HASH : Fragment.Output.RESULT;
        return new Fragment(0, root, Fragment.Placement.COORDINATOR, output, List.of(key), 0, 0);
    }

    private static PlanNode sumValues(PlanNode input, List<Column> groupKeys) {
        Column sum = new Column(4, "sum", DataType.ofNumeric(DataType.MAX_PRECISION, 0));
        AggregateCall call = new AggregateCall(
                "sum", List.of(input.getOutputColumns().getLast()), null, false, List.of(), List.of(), List.of(sum));
        return new PlanNode.Aggregate(input, groupKeys, List.of(call), PlanNode.AggregateStep.SINGLE);
    }

    private PlanNode createScan(int scanId) {
        List<Column> columns = List.of(
                new Column(2 * scanId, "key", getKeyType()), new Column(2 * scanId + 1, "value", DataType.BIGINT));
        return new PlanNode.TableScan(scanId, scanId, "input", List.of(), Literal.TRUE, columns, false);
    }

    private DataType getKeyType() {
        return keys == Keys.TEXT ? DataType.TEXT : DataType.BIGINT;
    }

    private List<Batch> createBatches(int rowCount, IntUnaryOperator keyIndexes) {
        List<Batch> batches = new ArrayList<>();
        for (int firstRow = 0; firstRow < rowCount; firstRow += Batch.TARGET_ROW_COUNT) {
            List<List<Object>> rows = new ArrayList<>();
            for (int row = firstRow; row < Math.min(rowCount, firstRow + Batch.TARGET_ROW_COUNT); row++) {
                rows.add(List.of(createKey(keyIndexes.applyAsInt(row)), (long) row));
            }
            batches.add(Batch.fromRows(List.of(getKeyType(), DataType.BIGINT), rows));
        }
        return batches;
    }

    private Object createKey(long index) {
        return switch (keys) {
            case DENSE -> index;
            case CLUSTERED -> index * 1000;
            case SPARSE -> new SplittableRandom(index).nextLong();
            case TEXT -> "consignment " + index;
        };
    }
}
