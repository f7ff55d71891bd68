package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.optimizer.planner.AdaptivePlanner;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode.SecurityBarrier;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlanChecksTest {
    private static final String SELECTIVE_JOIN = """
            SELECT s.weight, c.segment FROM shipments s JOIN depots d ON d.id = s.depot_id JOIN customers c ON c.id = s.customer_id
            WHERE d.capacity = 1 AND d.region_id = 2""";

    @Test
    void addsNoChecksToAJoinWithSmallTables() {
        assertThat(PlannerFixture.planQuery(
                                "SELECT s.id, capacity FROM shipments s JOIN depots d ON d.id = depot_id WHERE region_id = 1")
                        .checks())
                .isEqualTo(PlanChecks.NONE);
    }

    @Test
    void samplesFirstAJoinOfLargeInputsUnlessItIsRouted() {
        assertThat(PlannerFixture.planQuery(
                                "SELECT sum(weight * segment) FROM shipments JOIN customers c ON c.id = customer_id WHERE status = 1",
                                1,
                                Set.of())
                        .checks()
                        .isSampledFirst())
                .isTrue();
        assertThat(PlannerFixture.planQuery(
                                "SELECT sum(o.kind * v.kind) FROM order_views o JOIN order_views v ON o.id = v.kind + v.id")
                        .checks()
                        .isSampledFirst())
                .isTrue();
        assertThat(PlannerFixture.planQuery(
                                "SELECT sum(o.kind * l.kind) FROM orders o JOIN order_lines l USING (id) WHERE o.kind > 3",
                                250,
                                Set.of())
                        .checks()
                        .isSampledFirst())
                .isFalse();
    }

    @Test
    void checksNoJoinBelowABarrierThatHidesRows() {
        assertThat(planBelowBarrier(BarrierPruning.UNRESTRICTED).rowLimits()).isNotEmpty();
        assertThat(planBelowBarrier(BarrierPruning.DEFERRED)).isEqualTo(PlanChecks.NONE);
        assertThat(planBelowBarrier(BarrierPruning.NONE)).isEqualTo(PlanChecks.NONE);
    }

    @Test
    void endsWithAPlanWithoutLimitsAndBroadcastBuildSides() {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery analyzed = PlannerFixture.analyzeQuery(SELECTIVE_JOIN, allocator);
        AdaptivePlanner planner = new AdaptivePlanner(
                analyzed.root(),
                analyzed.getResultColumns(),
                PlannerFixture.createContext(allocator, 4, Set.of(OptionalRule.REPLICATE_SCANS)));

        for (int attempt = 0; attempt < 3; attempt++) {
            planner.reviseAfterLimit(0, _ -> null);
        }

        PlannedQuery lastPlan = planner.getRevisions().getLast();
        assertThat(lastPlan.checks()).isEqualTo(PlanChecks.NONE);
        assertThat(PlannerFixture.formatPlan(lastPlan))
                .as("only the result is gathered")
                .containsOnlyOnce("output: broadcast");
    }

    private static PlanChecks planBelowBarrier(BarrierPruning pruning) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery analyzed = PlannerFixture.analyzeQuery(SELECTIVE_JOIN, allocator);
        return PlannerFixture.planRoot(
                        new SecurityBarrier(analyzed.root(), "view", pruning, Set.of(), false),
                        analyzed.getResultColumns(),
                        allocator,
                        4,
                        Set.of(OptionalRule.CHECK_BENEFITS))
                .checks();
    }
}
