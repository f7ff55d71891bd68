package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationMonitor;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Statements whose plans or planning once grew exponentially or cubically. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeStatementTest {
    @Test
    void nestedProjectionsAreNotInlinedExponentially() {
        String sql = nestQuery(40, "SELECT t.id + t.id AS id FROM (%s) t JOIN regions r ON r.id = t.id");

        assertThat(PlannerFixture.explainQuery("SELECT sum(id) FROM (" + sql + ") s")
                        .length())
                .isLessThan(200_000);
    }

    @Test
    void nestedQuantifiedComparisonsAreNotCopiedExponentially() {
        String sql = nestQuery(30, "SELECT id FROM depots WHERE (capacity > ANY (%s)) IS NOT NULL");

        assertThat(PlannerFixture.planQuery(sql).scans().size()).isLessThan(2000);
    }

    @Test
    void manyScalarSubqueriesFormABalancedTree() {
        String sql = IntStream.range(0, 256)
                .mapToObj("(SELECT sum(weight) FROM shipments WHERE id > %d)"::formatted)
                .collect(Collectors.joining(", ", "SELECT ", ""));

        assertThat(getDepth(
                        PlannerFixture.planQuery(sql).plan().getRootFragment().root()))
                .isLessThan(30);
    }

    @Test
    void cancellationIsCheckedWithinPasses() {
        String sql = IntStream.range(0, 300)
                .mapToObj("(SELECT sum(weight) FROM shipments WHERE depot_id = d.id AND id > %d)"::formatted)
                .collect(Collectors.joining(", ", "SELECT ", " FROM depots d"));
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query = PlannerFixture.analyzeQuery(sql, allocator);
        PlanningContext base = PlannerFixture.createContext(allocator, 4, Set.of());
        EvaluationMonitor monitor = new EvaluationMonitor() {
            private int checkCount;

            @Override
            public void resizeReservation(long oldBytes, long newBytes) {}

            @Override
            public void checkCancellation() {
                // More checks than there are passes.
                if (++checkCount > 200) {
                    throw new NyalaException(SqlState.QUERY_CANCELED, "cancelled by the test");
                }
            }
        };
        PlanningContext context = new PlanningContext(
                base.snapshot(), base.evaluationContext().withMonitor(monitor), allocator, 4, 1 << 30, Set.of());

        assertThatThrownBy(() -> QueryPlanner.planQuery(query.root(), query.getResultColumns(), context))
                .hasMessage("cancelled by the test");
    }

    private static String nestQuery(int depth, String template) {
        String sql = "SELECT id FROM depots";
        for (int level = 0; level < depth; level++) {
            sql = template.replace("%s", sql);
        }
        return sql;
    }

    private static int getDepth(PlanNode node) {
        return 1
                + node.getInputs().stream()
                        .mapToInt(LargeStatementTest::getDepth)
                        .max()
                        .orElse(0);
    }
}
