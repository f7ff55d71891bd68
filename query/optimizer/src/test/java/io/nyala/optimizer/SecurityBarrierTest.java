package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityBarrierTest {
    /** planView replaces each ORDER BY of two keys with a barrier. */
    private static final String SHIPMENTS = "(SELECT * FROM shipments WHERE status = 1 ORDER BY id, status) v";

    private static final String ORDERS = "(SELECT * FROM orders WHERE kind = 1 ORDER BY id, kind) v";

    @Test
    void onlyLeakproofConditionsReachTheScanOfAViewThatHidesRows() {
        PlannedQuery planned = planView(
                "SELECT id FROM " + SHIPMENTS + " WHERE day = date '2026-01-02' AND weight > 5 AND 1 / weight > 0");

        assertThat(planned.scans().getFirst().files()).hasSize(1);
        assertThat(PlannerFixture.formatPlan(planned).lines())
                .filteredOn(line -> line.contains("Scan shipments"))
                .singleElement()
                .asString()
                .contains("status = 1", "weight > 5")
                .doesNotContain("/");
    }

    @Test
    void boundsSelectTheFilesOfALookup() {
        assertThat(planView("SELECT * FROM " + ORDERS + " WHERE id = 123456")
                        .scans()
                        .getFirst()
                        .files())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT v.id FROM %s WHERE %s",
                "SELECT v.id, count(*) FROM %s WHERE %s GROUP BY 1",
                "SELECT v.id FROM %s WHERE %s ORDER BY 1 LIMIT 10",
                "SELECT max(v.id) FROM %s WHERE %s",
                "SELECT capacity FROM %s JOIN depots d ON v.id = 1 / d.capacity WHERE %s",
                "SELECT delay FROM %s JOIN events e ON v.id = e.delay + 1 WHERE %s",
                "SELECT v.id FROM %1$s WHERE %2$s UNION ALL SELECT v.id FROM %1$s WHERE %2$s"
            })
    void fragmentsDoNotDependOnWhetherAFileMatches(String template) {
        for (String operator : List.of("=", ">=")) {
            assertThat(describeShape(template.formatted(ORDERS, "v.id " + operator + " 100000000")))
                    .isEqualTo(describeShape(template.formatted(ORDERS, "v.id " + operator + " 99999999")));
            assertThat(describeShape(template.formatted(SHIPMENTS, "v.weight " + operator + " 5001")))
                    .isEqualTo(describeShape(template.formatted(SHIPMENTS, "v.weight " + operator + " 1")));
        }
        assertThat(describeShape(template.formatted(SHIPMENTS, "v.day = date '2026-04-11'")))
                .isEqualTo(describeShape(template.formatted(SHIPMENTS, "v.day = date '2026-04-10'")));
    }

    @Test
    void plansATopNAboveABarrierOverAnAggregate() {
        String sql = """
                SELECT * FROM (SELECT DISTINCT customer_id, weight FROM shipments ORDER BY 1, 2) v
                ORDER BY 2 DESC LIMIT 10""";

        assertThat(PlannerFixture.formatPlan(planView(sql, SecurityBarrier.Pruning.NONE)))
                .containsSubsequence("Partial Aggregate", "Top 10", "Limit all", "Final Aggregate")
                .doesNotContain("Top Group Filter");
    }

    /** Returns the placement, size and operators of each fragment. */
    private static List<String> describeShape(String sql) {
        PlannedQuery planned = planView(sql);
        assertThat(PlannerFixture.formatPlan(planned)).doesNotContain("$deferred");
        List<String> lines = new ArrayList<>();
        for (Fragment fragment : planned.plan().fragments()) {
            lines.add(fragment.placement() + " " + fragment.output() + " " + fragment.estimatedInputBytes());
            PlanTraversal.visitNodes(
                    fragment.root(), node -> lines.add(node.getClass().getSimpleName()));
        }
        return lines;
    }

    private static PlannedQuery planView(String sql) {
        return planView(sql, SecurityBarrier.Pruning.DEFERRED);
    }

    private static PlannedQuery planView(String sql, SecurityBarrier.Pruning pruning) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query = PlannerFixture.analyzeQuery(sql, allocator);
        PlanNode root = PlanTraversal.rewriteBottomUp(
                query.root(),
                node -> node instanceof Sort sort && sort.keys().size() == 2
                        ? new SecurityBarrier(sort.input(), "v", pruning, false)
                        : node);
        return PlannerFixture.planRoot(root, query.getResultColumns(), allocator, 4, Set.of());
    }
}
