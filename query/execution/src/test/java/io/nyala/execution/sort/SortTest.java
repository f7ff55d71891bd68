package io.nyala.execution.sort;

import static io.nyala.execution.TestRows.assertSameSequence;
import static io.nyala.execution.TestRows.createRows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.nyala.execution.SpillMode;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares Sort and TopN with a comparator over boxed rows. Every column is a key, so the order is total. */
@Timeout(120)
@ParameterizedClass
@EnumSource(SpillMode.class)
class SortTest {
    private final TestEngine engine;

    SortTest(SpillMode mode, @TempDir Path spillDirectory) {
        engine = mode.createEngine(spillDirectory);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    /** With forced spilling, the trials together take over a minute, so each has a timeout of its own. */
    @Test
    @Timeout(900)
    void sortsEveryKeyType() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            List<DataType> types = Stream.generate(
                            () -> TestRows.KEY_TYPES.get(random.nextInt(TestRows.KEY_TYPES.size())))
                    .limit(1 + random.nextInt(3))
                    .toList();
            int rowCount = new int[] {0, 1, 20, 300, 6000}[random.nextInt(5)];
            int distinctCount = new int[] {1, 5, 40, 5000}[random.nextInt(4)];
            assertTimeoutPreemptively(Duration.ofSeconds(60), () -> checkSort(types, rowCount, distinctCount, random));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100_000})
    void sortsLargeInputsInParallel(int distinctCount) {
        checkSort(List.of(DataType.TEXT, DataType.BIGINT), 300_000, distinctCount, new Random(distinctCount));
    }

    private void checkSort(List<DataType> types, int rowCount, int distinctCount, Random random) {
        List<List<Object>> rows = createRows(types, rowCount, distinctCount, random.nextInt(2) * 0.1, random);
        PlanNode table = engine.createTable(types, rows);
        List<SortKey> keys = table.getOutputColumns().stream()
                .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                .toList();
        List<List<Object>> expectedRows =
                rows.stream().sorted(createComparator(keys)).toList();
        assertSameSequence(engine.runPlan(new PlanNode.Sort(table, keys), random.nextInt(6)), expectedRows);
        for (int limit : new int[] {0, 1, 10, 2000}) {
            assertSameSequence(
                    engine.runPlan(new PlanNode.TopN(table, keys, limit), random.nextInt(6)),
                    expectedRows.subList(0, Math.min(limit, rowCount)));
        }
        assertSameSequence(
                engine.runPlan(new PlanNode.Limit(new PlanNode.Sort(table, keys), rowCount / 2, 5000), 6),
                expectedRows.subList(rowCount / 2, Math.min(rowCount, rowCount / 2 + 5000)));
    }

    private static Comparator<List<Object>> createComparator(List<SortKey> keys) {
        Comparator<List<Object>> comparator = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> ascending = Values::compareValues;
            Comparator<Object> order = key.isDescending() ? ascending.reversed() : ascending;
            comparator = comparator.thenComparing(
                    row -> row.get(keys.indexOf(key)),
                    key.isNullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
        }
        return comparator;
    }
}
