package io.nyala.execution.window;

import static io.nyala.execution.TestRows.assertSameRows;
import static io.nyala.execution.TestRows.createRow;
import static io.nyala.execution.TestRows.joinRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.execution.SpillMode;
import io.nyala.execution.TestEngine;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.plan.WindowCall.Bound;
import io.nyala.plan.WindowCall.Frame;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares window functions with a definition that tests every row of the partition for frame membership. */
@Timeout(120)
@ParameterizedClass
@EnumSource(SpillMode.class)
class WindowTest {
    private static final int PARTITION = 0;
    private static final int KEY = 1;
    private static final int VALUE = 2;
    private static final int FLAG = 3;
    private static final int THREE = 4;
    private static final int START = 5;
    private static final int END = 6;

    private final TestEngine engine;

    /** Offsets are negative for PRECEDING. */
    private record Scenario(
            FrameUnit unit,
            BoundKind start,
            int startOffset,
            BoundKind end,
            int endOffset,
            Exclusion exclusion,
            boolean isDescending) {}

    WindowTest(SpillMode mode, @TempDir Path spillDirectory) {
        engine = mode.createEngine(spillDirectory);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @ParameterizedTest
    @EnumSource(FrameUnit.class)
    void matchesTheDefinitionOfFrames(FrameUnit unit) {
        Random random = new Random(unit.ordinal());
        for (int trial = 0; trial < 150; trial++) {
            BoundKind start = BoundKind.values()[random.nextInt(4)];
            BoundKind end = BoundKind.values()[Math.max(start.ordinal(), 1 + random.nextInt(4))];
            Scenario scenario = new Scenario(
                    unit,
                    start,
                    createOffset(start, random),
                    end,
                    createOffset(end, random),
                    Exclusion.values()[random.nextInt(4)],
                    random.nextBoolean());
            checkWindow(scenario, new int[] {0, 1, 12, 300}[random.nextInt(4)], 1 + random.nextInt(3), random);
        }
    }

    @Test
    void dividesLargeInputsIntoBuckets() {
        checkWindow(
                new Scenario(FrameUnit.GROUPS, BoundKind.PRECEDING, -2, BoundKind.FOLLOWING, 9, Exclusion.TIES, false),
                60_000,
                2000,
                new Random(1));
    }

    @Test
    void repeatsTheTotalsOfUnorderedPartitions() {
        List<List<Object>> rows = IntStream.range(0, 60_000)
                .mapToObj(row -> createRow(row % 500 == 0 ? null : (long) row % 500, (long) row))
                .toList();
        PlanNode table = engine.createTable(List.of(DataType.INTEGER, DataType.INTEGER), rows);
        List<Column> columns = table.getOutputColumns();
        Frame frame = WindowCall.DEFAULT_FRAME;
        PlanNode window = new PlanNode.Window(
                table,
                columns.subList(0, 1),
                List.of(),
                List.of(
                        new WindowCall("count", List.of(), null, frame, engine.createColumn(DataType.BIGINT)),
                        new WindowCall(
                                "min", columns.subList(1, 2), null, frame, engine.createColumn(DataType.INTEGER))));
        assertSameRows(
                engine.runPlan(window),
                rows.stream()
                        .map(row -> createRow(row.get(0), row.get(1), 120L, (Long) row.get(1) % 500))
                        .toList());
    }

    @Test
    void longSlidingFrameIsNotQuadratic() {
        long rowCount = 1_000_000;
        PlanNode series = engine.createSeries(rowCount);
        Column value = series.getOutputColumns().getFirst();
        Frame frame = new Frame(
                FrameUnit.ROWS,
                new Bound(BoundKind.CURRENT_ROW, null),
                new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
                Exclusion.NO_OTHERS,
                null);
        Column count = engine.createColumn(DataType.BIGINT);
        PlanNode window = new PlanNode.Window(
                series,
                List.of(),
                List.of(new SortKey(value, true, true)),
                List.of(new WindowCall("count", List.of(value), null, frame, count)));
        PlanNode matchingRows =
                new PlanNode.Filter(window, new Expression.Comparison(ComparisonOperator.EQUAL, value, count));
        assertThat(engine.runPlan(engine.countRows(matchingRows))).containsExactly(createRow(rowCount));
    }

    private static int createOffset(BoundKind kind, Random random) {
        return kind == BoundKind.PRECEDING ? -random.nextInt(40) : kind == BoundKind.FOLLOWING ? random.nextInt(40) : 0;
    }

    /** Peers have equal values, so that the expected rows do not depend on their order. */
    private static List<Object> createInputRow(Scenario scenario, int partitionCount, Random random) {
        long partition = random.nextInt(partitionCount);
        Long key = random.nextInt(12) == 0 ? null : (Long) (long) random.nextInt(90);
        long hash = Objects.hash(partition, key) * 7919L % 101;
        List<Object> row = createRow(partition, key, hash % 7 == 0 ? null : hash, hash % 3 != 0, 3L, null, null);
        int[] offsets = {scenario.startOffset(), scenario.endOffset()};
        for (int index = 0; index < 2; index++) {
            if (scenario.unit() != FrameUnit.RANGE) {
                row.set(START + index, (long) Math.abs(offsets[index]));
            } else if (key != null) {
                row.set(START + index, key + (scenario.isDescending() ? -offsets[index] : offsets[index]));
            }
        }
        return row;
    }

    private void checkWindow(Scenario scenario, int rowCount, int partitionCount, Random random) {
        List<DataType> types = new ArrayList<>(Collections.nCopies(END + 1, DataType.INTEGER));
        types.set(FLAG, DataType.BOOLEAN);
        List<List<Object>> rows = Stream.generate(() -> createInputRow(scenario, partitionCount, random))
                .limit(rowCount)
                .toList();
        PlanNode table = engine.createTable(types, rows);
        List<Column> columns = table.getOutputColumns();
        SortKey sortKey = new SortKey(columns.get(KEY), scenario.isDescending(), scenario.isDescending());
        PlanNode window = new PlanNode.Window(
                table, List.of(columns.get(PARTITION)), List.of(sortKey), createCalls(scenario, columns));

        Comparator<List<Object>> ascending = Comparator.comparing(row -> row.get(KEY), Values::compareValues);
        List<List<Object>> expectedRows = new ArrayList<>();
        for (List<List<Object>> partition :
                rows.stream().collect(Collectors.groupingBy(List::getFirst)).values()) {
            partition.sort(scenario.isDescending() ? ascending.reversed() : ascending);
            int[] groups = new int[partition.size()];
            for (int row = 1; row < groups.length; row++) {
                groups[row] =
                        groups[row - 1] + (ascending.compare(partition.get(row - 1), partition.get(row)) == 0 ? 0 : 1);
            }
            IntStream.range(0, groups.length)
                    .forEach(row -> expectedRows.add(computeRow(scenario, partition, groups, row)));
        }
        assertSameRows(engine.runPlan(window, random.nextInt(4)), expectedRows);
    }

    private List<WindowCall> createCalls(Scenario scenario, List<Column> columns) {
        Frame frame = new Frame(
                scenario.unit(),
                new Bound(scenario.start(), columns.get(START)),
                new Bound(scenario.end(), columns.get(END)),
                scenario.exclusion(),
                columns.get(KEY));
        Column value = columns.get(VALUE);
        Column three = columns.get(THREE);
        BiFunction<String, List<Column>, WindowCall> createCall = (name, arguments) -> new WindowCall(
                name,
                arguments,
                name.equals("sum") ? columns.get(FLAG) : null,
                frame,
                engine.createColumn(FunctionRegistry.resolveWindowFunction(name, List.copyOf(arguments))
                        .type()));
        List<WindowCall> calls = new ArrayList<>();
        Stream.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "count")
                .forEach(name -> calls.add(createCall.apply(name, List.of())));
        Stream.of("sum", "array_agg", "first_value", "last_value", "lag")
                .forEach(name -> calls.add(createCall.apply(name, List.of(value))));
        calls.add(createCall.apply("nth_value", List.of(value, three)));
        calls.add(createCall.apply("lead", List.of(value, three, columns.get(KEY))));
        calls.add(createCall.apply("ntile", List.of(three)));
        return calls;
    }

    private static List<Object> computeRow(Scenario scenario, List<List<Object>> partition, int[] groups, int row) {
        int size = groups.length;
        List<List<Object>> frame = IntStream.range(0, size)
                .filter(other -> isInFrame(scenario, partition, groups, row, other))
                .mapToObj(partition::get)
                .toList();
        List<Object> values = frame.stream().map(other -> other.get(VALUE)).toList();
        long earlierCount =
                Arrays.stream(groups).filter(group -> group < groups[row]).count();
        long laterCount =
                Arrays.stream(groups).filter(group -> group > groups[row]).count();
        int firstTileEnd = Math.ceilDiv(size, 3);
        return joinRows(
                partition.get(row),
                createRow(
                        row + 1L,
                        earlierCount + 1,
                        groups[row] + 1L,
                        size == 1 ? 0.0 : (double) earlierCount / (size - 1),
                        (double) (size - laterCount) / size,
                        (long) frame.size(),
                        frame.stream()
                                .filter(other -> (Boolean) other.get(FLAG))
                                .map(other -> (Long) other.get(VALUE))
                                .filter(Objects::nonNull)
                                .reduce(Long::sum)
                                .orElse(null),
                        values.isEmpty() ? null : values,
                        values.isEmpty() ? null : values.getFirst(),
                        values.isEmpty() ? null : values.getLast(),
                        row == 0 ? null : partition.get(row - 1).get(VALUE),
                        values.size() < 3 ? null : values.get(2),
                        row + 3 < size
                                ? partition.get(row + 3).get(VALUE)
                                : partition.get(row).get(KEY),
                        row < firstTileEnd ? 1L : row < firstTileEnd + Math.ceilDiv(size - firstTileEnd, 2) ? 2L : 3L));
    }

    private static boolean isInFrame(
            Scenario scenario, List<List<Object>> partition, int[] groups, int row, int other) {
        long distance = switch (scenario.unit()) {
            case ROWS -> other - (long) row;
            case GROUPS -> groups[other] - (long) groups[row];
            case RANGE ->
                (getRangeKey(partition.get(other)) - getRangeKey(partition.get(row)))
                        * (scenario.isDescending() ? -1 : 1);
        };
        boolean isExcluded = switch (scenario.exclusion()) {
            case NO_OTHERS -> false;
            case CURRENT_ROW -> other == row;
            case GROUP -> groups[other] == groups[row];
            case TIES -> groups[other] == groups[row] && other != row;
        };
        boolean isNullPeer =
                scenario.unit() == FrameUnit.RANGE && partition.get(row).get(KEY) == null;
        return !isExcluded
                && (scenario.start() == BoundKind.UNBOUNDED_PRECEDING
                        || distance >= (isNullPeer ? 0 : scenario.startOffset()))
                && (scenario.end() == BoundKind.UNBOUNDED_FOLLOWING
                        || distance <= (isNullPeer ? 0 : scenario.endOffset()));
    }

    private static long getRangeKey(List<Object> row) {
        return row.get(KEY) instanceof Long key ? key : Integer.MAX_VALUE;
    }
}
