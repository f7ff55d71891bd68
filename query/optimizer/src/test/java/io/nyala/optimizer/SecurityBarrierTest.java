package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanTraversal;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SecurityBarrierTest {
    @Test
    void onlyConditionsOnPartitionKeysReachTheScanOfAViewThatHidesRows() {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query = PlannerFixture.analyzeQuery(
                "SELECT id FROM (SELECT * FROM shipments WHERE status = 1 ORDER BY id) v"
                        + " WHERE day = date '2026-01-02' AND weight > 5 AND 1 / weight > 0",
                allocator);
        PlanNode root = PlanTraversal.rewriteBottomUp(
                query.root(),
                node -> node instanceof Sort sort
                        ? new SecurityBarrier(sort.input(), "v", SecurityBarrier.Pruning.PARTITION_KEYS, false)
                        : node);

        PlannedQuery planned = PlannerFixture.planRoot(root, query.getResultColumns(), allocator, 4, Set.of());

        assertThat(planned.scans().getFirst().files()).hasSize(1);
        assertThat(PlannerFixture.formatPlan(planned).lines())
                .filteredOn(line -> line.contains("Scan shipments"))
                .singleElement()
                .asString()
                .contains("status = 1")
                .doesNotContain("/", "weight > 5");
    }
}
