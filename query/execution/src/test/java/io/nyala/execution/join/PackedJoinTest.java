package io.nyala.execution.join;

import static io.nyala.execution.TestRows.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.CollectingSink;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.execution.batch.Columns;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares joins through a PackedJoinTable, which a divisor forces on small inputs, with those through a JoinTable. */
@Timeout(300)
class PackedJoinTest {
    private static final long[] BASES = {0, -500, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE - 500};
    private static final List<DataType> PAYLOAD_TYPES = List.of(
            TestRows.DENSE, TestRows.DENSE, DataType.DATE, DataType.BOOLEAN, DataType.TEXT, DataType.ofNumeric(38, 2));
    private static final List<DataType> PROBE_TYPES = List.of(DataType.BIGINT, DataType.TEXT);

    @TempDir
    Path spillDirectory;

    private record Outcome(
            List<List<Object>> rows, @Nullable String error, long packedTableCount) {}

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT", "SINGLE", "SEMI", "ANTI"})
    void matchesTheGeneralPath(JoinKind kind) {
        int packedCount = 0;
        int trialCount = 200;
        for (int seed = 0; seed < trialCount; seed++) {
            Random random = new Random(seed * 7919L + kind.ordinal());
            List<Long> keys = createKeys(1 + random.nextInt(random.nextBoolean() ? 50 : 6000), random);
            if (random.nextInt(4) == 0) {
                keys.add(keys.get(random.nextInt(keys.size())));
            }
            try {
                packedCount += comparePaths(kind, keys, 1 << 16, random) ? 1 : 0;
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(packedCount).isBetween(trialCount / 3, trialCount - 1);
    }

    @ParameterizedTest
    @CsvSource({"INNER, 1, false", "LEFT, 20, false", "INNER, 2, true", "ANTI, 3, true"})
    void buildsOnSeveralThreads(JoinKind kind, long step, boolean hasLateDuplicate) {
        List<Long> keys = new ArrayList<>(
                LongStream.range(0, 200_000).map(index -> index * step).boxed().toList());
        Random random = new Random(step);
        Collections.shuffle(keys, random);
        if (hasLateDuplicate) {
            keys.add(keys.get(100_000));
        }
        List<DataType> types = List.of(DataType.BIGINT, TestRows.DENSE);
        List<List<Object>> buildRows = createRows(keys, types, 1000, 0.01, random);
        List<List<Object>> probeRows = createProbeRows(keys, random);

        Outcome outcome = runJoin(kind, probeRows, types, buildRows, 1, false);

        assertThat(outcome.packedTableCount).isEqualTo(hasLateDuplicate && kind.emitsRightColumns() ? 0 : 1);
        assertSameRows(outcome.rows, runJoin(kind, probeRows, types, buildRows, 1, true).rows);
    }

    /** Returns whether a table was packed. */
    private boolean comparePaths(JoinKind kind, List<Long> keys, int divisor, Random random) {
        List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT));
        for (int count = random.nextInt(4); count > 0; count--) {
            types.add(PAYLOAD_TYPES.get(random.nextInt(PAYLOAD_TYPES.size())));
        }
        int distinctCount = new int[] {1, 7, 200, 1290, 46_000}[random.nextInt(5)];
        List<List<Object>> buildRows = createRows(keys, types, distinctCount, random.nextInt(2) * 0.05, random);
        List<List<Object>> probeRows = createProbeRows(keys, random);
        Outcome expected = runJoin(kind, probeRows, types, buildRows, divisor, true);
        Outcome actual = runJoin(kind, probeRows, types, buildRows, divisor, false);
        assertThat(expected.packedTableCount).isZero();
        assertThat(actual.error).isEqualTo(expected.error);
        assertSameRows(actual.rows, expected.rows);
        return actual.packedTableCount > 0;
    }

    /** @param repeatsKey whether the join compares its key twice, which needs a JoinTable */
    private Outcome runJoin(
            JoinKind kind,
            List<List<Object>> probeRows,
            List<DataType> buildTypes,
            List<List<Object>> buildRows,
            int divisor,
            boolean repeatsKey) {
        try (TestEngine engine = TestEngine.createScaledEngine(spillDirectory, divisor, 1L << 30)) {
            PlanNode left = engine.createTable(PROBE_TYPES, probeRows);
            PlanNode right = engine.createTable(buildTypes, buildRows);
            JoinKey key = new JoinKey(
                    left.getOutputColumns().getFirst(),
                    right.getOutputColumns().getFirst(),
                    JoinKey.NullMatching.NEVER);
            PlanNode join = new PlanNode.Join(
                    kind, left, right, Collections.nCopies(repeatsKey ? 2 : 1, key), Literal.TRUE, null);
            CollectingSink sink = new CollectingSink(1);
            QueryHandle query = engine.startPlan(join, sink);
            try {
                query.getCompletionFuture().join();
            } catch (CompletionException e) {
                assertThat(e).hasMessageContaining("more than one row");
                return new Outcome(List.of(), e.getMessage(), 0);
            }
            return new Outcome(
                    sink.getRows(0, Columns.getTypes(join.getOutputColumns())),
                    null,
                    query.getStatistics().sumCounter("packed tables"));
        }
    }

    /** Unique keys, which may be serial, sparse or in distant runs, and may wrap around. */
    private static List<Long> createKeys(int keyCount, Random random) {
        int maxStep = new int[] {1, 3, 40, 3000}[random.nextInt(4)];
        boolean hasRuns = random.nextInt(3) == 0;
        List<Long> keys = new ArrayList<>();
        for (long key = BASES[random.nextInt(BASES.length)]; keys.size() < keyCount; ) {
            keys.add(key);
            key += 1 + random.nextInt(maxStep) + (hasRuns && random.nextInt(1500) == 0 ? 1 << 21 : 0);
        }
        if (random.nextBoolean()) {
            Collections.shuffle(keys, random);
        }
        return keys;
    }

    /** All, most or few of the rows have a match. */
    private static List<List<Object>> createProbeRows(List<Long> keys, Random random) {
        double missFraction = new double[] {0, 0.01, 0.8}[random.nextInt(3)];
        List<Long> probeKeys = new ArrayList<>();
        for (int row = random.nextInt(2 * keys.size()); row >= 0; row--) {
            long distance = random.nextDouble() < missFraction ? random.nextLong(-2, 3) << random.nextInt(64) : 0;
            probeKeys.add(keys.get(row % keys.size()) + distance);
        }
        return createRows(probeKeys, PROBE_TYPES, 50, missFraction / 10, random);
    }

    private static List<List<Object>> createRows(
            List<Long> keys, List<DataType> types, int distinctCount, double nullFraction, Random random) {
        List<List<Object>> rows = TestRows.createRows(types, keys.size(), distinctCount, nullFraction, random);
        for (int row = 0; row < rows.size(); row++) {
            List<Object> values = new ArrayList<>(rows.get(row));
            values.set(0, values.getFirst() == null ? null : keys.get(row));
            rows.set(row, values);
        }
        return rows;
    }
}
