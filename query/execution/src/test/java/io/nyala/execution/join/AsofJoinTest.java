package io.nyala.execution.join;

import static io.nyala.execution.TestRows.assertSameRows;
import static io.nyala.execution.TestRows.createRows;
import static io.nyala.execution.TestRows.joinRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.SpillMode;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.AsofKey;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares ASOF joins with a nested loop. A row has its keys and then its value, so equally near rows are equal. */
@Timeout(120)
@ParameterizedClass
@EnumSource(SpillMode.class)
class AsofJoinTest {
    private static final List<ComparisonOperator> OPERATORS = Arrays.stream(ComparisonOperator.values())
            .filter(AsofKey::isInequality)
            .toList();

    private final TestEngine engine;

    AsofJoinTest(SpillMode mode, @TempDir Path spillDirectory) {
        engine = mode.createEngine(spillDirectory);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void matchesNestedLoop() {
        Random random = new Random(1);
        int[] rowCounts = {0, 1, 2, 30, 200};
        for (int trial = 0; trial < 400; trial++) {
            List<DataType> types = new ArrayList<>();
            for (int columnCount = 1 + random.nextInt(3); columnCount > 0; columnCount--) {
                types.add(TestRows.KEY_TYPES.get(random.nextInt(TestRows.KEY_TYPES.size())));
            }
            int distinctCount = new int[] {3, 8, 60}[random.nextInt(3)];
            List<List<Object>> leftRows = createRows(types, rowCounts[random.nextInt(5)], distinctCount, 0.1, random);
            List<List<Object>> rightRows = createRows(types, rowCounts[random.nextInt(5)], distinctCount, 0.1, random);
            ComparisonOperator operator = OPERATORS.get(random.nextInt(OPERATORS.size()));
            NullMatching nullMatching = random.nextBoolean() ? NullMatching.NEVER : NullMatching.EQUAL;

            assertSameRows(
                    engine.runPlan(createJoin(types, leftRows, rightRows, operator, nullMatching)),
                    computeJoin(leftRows, rightRows, operator, nullMatching));
        }
    }

    @Test
    void buildsLargeIndexInParallel() {
        List<DataType> types = List.of(TestRows.DENSE, DataType.BIGINT);
        List<List<Object>> rightRows = LongStream.range(0, 200_000)
                .mapToObj(index -> TestRows.createRow(index % 2, index * 7919 % 200_000))
                .toList();
        List<List<Object>> leftRows = LongStream.range(0, 50)
                .mapToObj(index -> TestRows.createRow(index % 3, index * 4111))
                .toList();

        assertSameRows(
                engine.runPlan(createJoin(types, leftRows, rightRows, ComparisonOperator.GREATER, NullMatching.NEVER)),
                computeJoin(leftRows, rightRows, ComparisonOperator.GREATER, NullMatching.NEVER));
    }

    @Test
    void runtimeFilterOnARightColumnDoesNotChangeTheMatch() {
        PlanNode.Join asof = createJoin(
                List.of(TestRows.DENSE),
                List.of(List.of(5L)),
                List.of(List.of(1L), List.of(4L)),
                ComparisonOperator.GREATER,
                NullMatching.NEVER);
        PlanNode filter = engine.createTable(List.of(TestRows.DENSE), List.of(List.of(1L)));
        JoinKey key = new JoinKey(
                asof.getOutputColumns().getLast(), filter.getOutputColumns().getFirst(), NullMatching.NEVER);

        assertThat(engine.runPlan(new PlanNode.Join(JoinKind.SEMI, asof, filter, List.of(key), Literal.TRUE, null)))
                .isEmpty();
    }

    private PlanNode.Join createJoin(
            List<DataType> types,
            List<List<Object>> leftRows,
            List<List<Object>> rightRows,
            ComparisonOperator operator,
            NullMatching nullMatching) {
        PlanNode.TableScan left = engine.createTable(types, leftRows);
        PlanNode.TableScan right = engine.createTable(types, rightRows);
        List<JoinKey> keys = IntStream.range(0, types.size() - 1)
                .mapToObj(index ->
                        new JoinKey(left.outputs().get(index), right.outputs().get(index), nullMatching))
                .toList();
        AsofKey asofKey =
                new AsofKey(left.outputs().getLast(), operator, right.outputs().getLast());
        return new PlanNode.Join(JoinKind.ASOF, left, right, keys, Literal.TRUE, null, asofKey);
    }

    private static List<List<Object>> computeJoin(
            List<List<Object>> leftRows,
            List<List<Object>> rightRows,
            ComparisonOperator operator,
            NullMatching nullMatching) {
        int sign = operator.getSymbol().startsWith(">") ? 1 : -1;
        int minOrder = operator.getSymbol().endsWith("=") ? 0 : 1;
        List<List<Object>> rows = new ArrayList<>();
        for (List<Object> left : leftRows) {
            List<Object> keys = left.subList(0, left.size() - 1);
            boolean canMatch = left.getLast() != null
                    && (nullMatching == NullMatching.EQUAL || !keys.stream().anyMatch(Objects::isNull));
            List<Object> nearest = rightRows.stream()
                    .filter(right -> canMatch
                            && right.getLast() != null
                            && Values.compareLists(keys, right.subList(0, keys.size())) == 0
                            && sign * Values.compareValues(left.getLast(), right.getLast()) >= minOrder)
                    .max((first, second) -> sign * Values.compareValues(first.getLast(), second.getLast()))
                    .orElse(Collections.nCopies(left.size(), null));
            rows.add(joinRows(left, nearest));
        }
        return rows;
    }
}
