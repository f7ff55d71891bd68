package io.nyala.execution.join;

import static io.nyala.execution.TestRows.assertSameRows;
import static io.nyala.execution.TestRows.createRow;
import static io.nyala.execution.TestRows.createRows;
import static io.nyala.execution.TestRows.joinRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nyala.execution.CollectingSink;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.SpillMode;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares joins with a nested loop over boxed rows. */
@Timeout(120)
@ParameterizedClass
@EnumSource(SpillMode.class)
class JoinTest {
    private final SpillMode mode;
    private final TestEngine engine;

    /** Rows hold one column per entry of nullMatchings, and then the operand of the condition left < right. */
    private record Scenario(JoinKind kind, List<NullMatching> nullMatchings, boolean hasCondition) {}

    JoinTest(SpillMode mode, @TempDir Path spillDirectory) {
        this.mode = mode;
        engine = mode.createEngine(spillDirectory);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @ParameterizedTest
    @EnumSource(value = JoinKind.class, mode = EnumSource.Mode.EXCLUDE, names = "ASOF")
    void matchesNestedLoop(JoinKind kind) {
        Random random = new Random(kind.ordinal());
        for (int trial = 0; trial < 250; trial++) {
            List<DataType> types = new ArrayList<>();
            List<NullMatching> nullMatchings = new ArrayList<>();
            for (int keyCount = new int[] {0, 1, 1, 1, 2, 3}[random.nextInt(6)]; keyCount > 0; keyCount--) {
                types.add(TestRows.KEY_TYPES.get(random.nextInt(random.nextBoolean() ? 3 : TestRows.KEY_TYPES.size())));
                nullMatchings.add(random.nextInt(3) == 0 ? NullMatching.EQUAL : NullMatching.NEVER);
            }
            if ((kind == JoinKind.MARK || kind == JoinKind.RIGHT_MARK) && !types.isEmpty() && random.nextBoolean()) {
                nullMatchings.set(random.nextInt(types.size()), NullMatching.UNKNOWN);
            }
            types.add(TestRows.DENSE);
            int distinctCount = new int[] {2, 6, 40, 3000}[random.nextInt(4)];
            int[] rowCounts = {0, 1, 2, 30, 130};
            checkJoin(
                    new Scenario(kind, nullMatchings, random.nextBoolean()),
                    types,
                    createRows(types, rowCounts[random.nextInt(5)], distinctCount, random.nextInt(2) * 0.2, random),
                    createRows(types, rowCounts[random.nextInt(5)], distinctCount, random.nextInt(2) * 0.2, random));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void buildsLargeTablesInParallel(int typeIndex) {
        List<DataType> types = List.of(TestRows.KEY_TYPES.get(typeIndex), TestRows.DENSE);
        List<List<Object>> leftRows = createRows(types, 50_000, 200_000, 0.01, new Random(1));
        List<List<Object>> rightRows = createRows(types, 200_000, 200_000, 0.01, new Random(2));
        Map<Object, List<List<Object>>> rightRowsByKey =
                rightRows.stream().filter(row -> row.getFirst() != null).collect(Collectors.groupingBy(List::getFirst));
        List<List<Object>> expectedRows = leftRows.stream()
                .flatMap(left -> rightRowsByKey.getOrDefault(left.getFirst(), List.of()).stream()
                        .map(right -> joinRows(left, right)))
                .toList();
        Scenario scenario = new Scenario(JoinKind.INNER, List.of(NullMatching.NEVER), false);
        assertSameRows(
                engine.runPlan(createJoin(
                        scenario, engine.createTable(types, leftRows), engine.createTable(types, rightRows))),
                expectedRows);
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 18, 1 << 22, 1L << 27, 1L << 61})
    void findsKeysInFewRunsOfALargeRange(long runDistance) {
        Random random = new Random(runDistance);
        List<DataType> types = List.of(DataType.BIGINT, TestRows.DENSE);
        List<List<Object>> leftRows =
                new ArrayList<>(List.of(createRow(Long.MIN_VALUE, 0L), createRow(Long.MAX_VALUE, 0L)));
        List<List<Object>> rightRows = new ArrayList<>();
        for (long index = 0; index < 600; index++) {
            long key = random.nextInt(-3, 4) * runDistance + random.nextInt(-5000, 5000);
            rightRows.add(createRow(index % 50 == 0 ? null : key, index));
            leftRows.add(createRow(key, index));
            leftRows.add(createRow(key + (random.nextLong(-1, 2) << random.nextInt(Long.SIZE)), index));
        }
        for (JoinKind kind : List.of(JoinKind.INNER, JoinKind.FULL)) {
            checkJoin(new Scenario(kind, List.of(NullMatching.NEVER), false), types, leftRows, rightRows);
        }
    }

    /** The slots shrink to the distinct keys, and a bitmap rejects most probe rows. */
    @Test
    void findsFewMatchesAmongManyRepeatedKeys() {
        List<DataType> types = List.of(DataType.BIGINT, TestRows.DENSE);
        PlanNode left = engine.createTable(
                types,
                LongStream.range(0, 50_000)
                        .mapToObj(index -> createRow((index * 7919 % 50_000 * 10) << 32, 0L))
                        .toList());
        PlanNode right = engine.createTable(
                types,
                LongStream.range(0, 160_000)
                        .mapToObj(index -> createRow((index % 20_000) << 32, 0L))
                        .toList());
        Scenario scenario = new Scenario(JoinKind.INNER, List.of(NullMatching.NEVER), false);

        assertThat(engine.runPlan(engine.countRows(createJoin(scenario, left, right))))
                .containsExactly(createRow(2000L * 8));
    }

    @Test
    void distinguishesKeysWhoseHashTagsCollide() {
        List<DataType> types = List.of(DataType.TEXT, TestRows.DENSE);
        List<List<Object>> rows = LongStream.range(0, 300_000)
                .mapToObj(index -> createRow("key " + index, index))
                .toList();
        Scenario scenario = new Scenario(JoinKind.INNER, List.of(NullMatching.NEVER), false);
        assertSameRows(
                engine.runPlan(createJoin(scenario, engine.createTable(types, rows), engine.createTable(types, rows))),
                rows.stream().map(row -> joinRows(row, row)).toList());
    }

    @ParameterizedTest
    @EnumSource(value = JoinKind.class, mode = EnumSource.Mode.EXCLUDE, names = "ASOF")
    void runtimeFiltersPassThroughOtherJoins(JoinKind lowerKind) {
        Random random = new Random(lowerKind.ordinal());
        Scenario upper = new Scenario(JoinKind.SEMI, List.of(NullMatching.NEVER), false);
        Scenario lower = new Scenario(lowerKind, List.of(NullMatching.NEVER), false);
        for (DataType keyType : TestRows.KEY_TYPES) {
            List<DataType> types = List.of(keyType, TestRows.DENSE);
            List<List<Object>> leftRows = createRows(types, 100, 60, 0.1, random);
            List<List<Object>> rightRows = createRows(types, lowerKind == JoinKind.SINGLE ? 1 : 40, 60, 0.1, random);
            List<List<Object>> filterRows = createRows(types, 20, 60, 0.1, random);
            PlanNode lowerJoin =
                    createJoin(lower, engine.createTable(types, leftRows), engine.createTable(types, rightRows));
            assertSameRows(
                    engine.runPlan(createJoin(upper, lowerJoin, engine.createTable(types, filterRows))),
                    computeJoin(upper, computeJoin(lower, leftRows, rightRows), filterRows));
        }
    }

    @Test
    void runtimeFilterReducesScannedRows() {
        assumeTrue(mode == SpillMode.IN_MEMORY, "a partitioned build side offers no filter");
        List<DataType> types = List.of(TestRows.DENSE, TestRows.DENSE);
        List<List<Object>> rows = LongStream.range(0, 1000)
                .mapToObj(index -> createRow(index, index))
                .toList();
        Scenario scenario = new Scenario(JoinKind.INNER, List.of(NullMatching.NEVER), false);
        for (int buildRowCount : new int[] {0, 10}) {
            PlanNode join = createJoin(
                    scenario,
                    engine.createTable(types, rows),
                    engine.createTable(types, rows.subList(0, buildRowCount)));
            QueryHandle handle = engine.startPlan(join, new CollectingSink(1));
            handle.getCompletionFuture().join();
            assertThat(handle.getStatistics().scannedRowCount()).isEqualTo(2L * buildRowCount);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SEMI", "RIGHT_SEMI"})
    void semiJoinOfOneRepeatedKeyIsNotQuadratic(JoinKind kind) {
        List<DataType> types = List.of(TestRows.DENSE, TestRows.DENSE);
        PlanNode left = engine.createTable(types, Collections.nCopies(400_000, createRow(1L, 1L)));
        PlanNode right = engine.createTable(types, Collections.nCopies(400_000, createRow(1L, 2L)));
        Scenario scenario = new Scenario(kind, List.of(NullMatching.NEVER), kind == JoinKind.SEMI);
        assertThat(engine.runPlan(engine.countRows(createJoin(scenario, left, right))))
                .containsExactly(createRow(400_000L));
    }

    private void checkJoin(
            Scenario scenario, List<DataType> types, List<List<Object>> leftRows, List<List<Object>> rightRows) {
        PlanNode join = createJoin(scenario, engine.createTable(types, leftRows), engine.createTable(types, rightRows));
        List<List<Object>> expectedRows = computeJoin(scenario, leftRows, rightRows);
        if (scenario.kind() == JoinKind.SINGLE && expectedRows.size() > leftRows.size()) {
            assertThatThrownBy(() -> engine.runPlan(join)).hasMessageContaining("more than one row");
            return;
        }
        assertSameRows(engine.runPlan(join), expectedRows);
        assertSameRows(engine.runPlan(join, 7), expectedRows);
    }

    private PlanNode createJoin(Scenario scenario, PlanNode left, PlanNode right) {
        List<Column> leftColumns = left.getOutputColumns();
        List<Column> rightColumns = right.getOutputColumns();
        List<JoinKey> keys = IntStream.range(0, scenario.nullMatchings().size())
                .mapToObj(index -> new JoinKey(
                        leftColumns.get(index),
                        rightColumns.get(index),
                        scenario.nullMatchings().get(index)))
                .toList();
        Expression condition = scenario.hasCondition()
                ? new Expression.Comparison(ComparisonOperator.LESS, leftColumns.getLast(), rightColumns.getLast())
                : Literal.TRUE;
        boolean hasMark = scenario.kind() == JoinKind.MARK || scenario.kind() == JoinKind.RIGHT_MARK;
        return new PlanNode.Join(
                scenario.kind(), left, right, keys, condition, hasMark ? engine.createColumn(DataType.BOOLEAN) : null);
    }

    private static List<List<Object>> computeJoin(
            Scenario scenario, List<List<Object>> leftRows, List<List<Object>> rightRows) {
        JoinKind kind = scenario.kind();
        List<Object> nullRow = Collections.nCopies(scenario.nullMatchings().size() + 1, null);
        List<List<Object>> rows = new ArrayList<>();
        for (List<Object> left : kind.emitsLeftColumns() ? leftRows : List.<List<Object>>of()) {
            List<Boolean> outcomes = rightRows.stream()
                    .map(right -> testPair(scenario, left, right))
                    .toList();
            for (int index = 0; kind.emitsRightColumns() && index < outcomes.size(); index++) {
                if (Boolean.TRUE.equals(outcomes.get(index))) {
                    rows.add(joinRows(left, rightRows.get(index)));
                }
            }
            if (Set.of(JoinKind.LEFT, JoinKind.FULL, JoinKind.SINGLE).contains(kind) && !outcomes.contains(true)) {
                rows.add(joinRows(left, nullRow));
            } else if (!kind.emitsRightColumns()) {
                addExistenceRow(kind, left, outcomes, rows);
            }
        }
        for (List<Object> right : rightRows) {
            List<Boolean> outcomes = leftRows.stream()
                    .map(left -> testPair(scenario, left, right))
                    .toList();
            if ((kind == JoinKind.RIGHT || kind == JoinKind.FULL) && !outcomes.contains(true)) {
                rows.add(joinRows(nullRow, right));
            } else if (!kind.emitsLeftColumns()) {
                addExistenceRow(kind, right, outcomes, rows);
            }
        }
        return rows;
    }

    private static void addExistenceRow(
            JoinKind kind, List<Object> row, List<Boolean> outcomes, List<List<Object>> rows) {
        boolean hasMatch = outcomes.contains(true);
        if (kind == JoinKind.MARK || kind == JoinKind.RIGHT_MARK) {
            rows.add(
                    joinRows(row, Collections.singletonList((!hasMatch && outcomes.contains(null)) ? null : hasMatch)));
        } else if (hasMatch == (kind == JoinKind.SEMI || kind == JoinKind.RIGHT_SEMI)) {
            rows.add(row);
        }
    }

    /** Returns null if the comparison of IN is unknown and everything else holds. */
    private static @Nullable Boolean testPair(Scenario scenario, List<Object> left, List<Object> right) {
        if (scenario.hasCondition()
                && (left.getLast() == null
                        || right.getLast() == null
                        || (Long) left.getLast() >= (Long) right.getLast())) {
            return false;
        }
        Boolean outcome = true;
        for (int index = 0; index < scenario.nullMatchings().size(); index++) {
            boolean hasNull = left.get(index) == null || right.get(index) == null;
            NullMatching nullMatching = scenario.nullMatchings().get(index);
            if (hasNull && nullMatching == NullMatching.UNKNOWN) {
                outcome = null;
            } else if ((hasNull && nullMatching == NullMatching.NEVER)
                    || Values.compareValues(left.get(index), right.get(index)) != 0) {
                return false;
            }
        }
        return outcome;
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT", "RIGHT", "FULL"})
    void topNThresholdPassesThroughJoins(JoinKind kind) {
        List<DataType> types = List.of(TestRows.DENSE, TestRows.DENSE);
        Random random = new Random(kind.ordinal());
        PlanNode left = engine.createTable(types, createRows(types, 30_000, 2000, 0, random));
        PlanNode right = engine.createTable(types, createRows(types, 1000, 2000, 0, random));
        PlanNode join = createJoin(new Scenario(kind, List.of(NullMatching.NEVER), false), left, right);
        for (int trial = 0; trial < 16; trial++) {
            List<Column> columns = new ArrayList<>(join.getOutputColumns());
            Collections.rotate(columns, trial);
            List<SortKey> keys = columns.stream()
                    .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                    .toList();
            assertThat(engine.runPlan(new PlanNode.TopN(join, keys, 20)))
                    .isEqualTo(engine.runPlan(new PlanNode.Limit(new PlanNode.Sort(join, keys), 0, 20)));
        }
    }
}
