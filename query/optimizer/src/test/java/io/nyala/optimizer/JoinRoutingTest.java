package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.formatPlan;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of orders have disjoint ranges of id, those of order_lines overlap in pairs, and those of order_views fully. */
class JoinRoutingTest {
    private static final int WORKER_COUNT = 250;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders o JOIN order_lines l ON o.id = l.id                     | orders
            orders o JOIN order_lines l ON o.id = l.id AND o.kind = 1      | orders
            updated_orders o JOIN day_lines l ON o.id = l.id AND o.kind < 20 | updated_orders
            updated_orders o JOIN day_lines l ON o.id = l.id AND o.kind + o.id = 7 AND o.kind = 1 AND o.id % 9 = 1 | updated_orders
            orders o JOIN order_lines l ON o.id = l.id AND l.kind = 1      | order_lines
            orders o RIGHT JOIN order_lines l ON o.id = l.id AND o.kind = 1 | orders
            orders o LEFT JOIN order_lines l ON o.id = l.id WHERE o.kind = 1 | order_lines
            orders o FULL JOIN order_lines l ON o.id = l.id                | order_lines
            order_lines o FULL JOIN order_lines l ON o.id = l.id           | ''
            orders o JOIN order_lines l ON o.id IS NOT DISTINCT FROM l.id  | ''
            orders o JOIN order_lines l ON o.id + 1 = l.id - 1             | ''
            orders o JOIN order_views l ON o.id = l.id                     | ''
            orders o FULL JOIN first_order_lines l ON o.id = l.id          | ''
            """)
    void cheapestValidInputIsSent(String join, String expectedTableName) {
        PlannedQuery query = planQuery("SELECT sum(o.kind * l.kind) FROM " + join, WORKER_COUNT, Set.of());

        assertThat(query.plan().fragments().stream()
                        .filter(fragment -> fragment.output() == Fragment.Output.BOUNDS)
                        .map(fragment -> PlanTraversal.findNodes(fragment.root(), TableScan.class)
                                .getFirst()
                                .tableName())
                        .collect(Collectors.joining(",")))
                .as(formatPlan(query))
                .isEqualTo(expectedTableName);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders GROUP BY id                                             | false
            order_lines GROUP BY id                                        | true
            orders o JOIN order_lines l ON o.id = l.id GROUP BY l.id       | false
            orders o LEFT JOIN order_lines l ON o.id = l.id GROUP BY o.id  | false
            orders o FULL JOIN order_lines l ON o.id = l.id GROUP BY o.id  | true
            """)
    void groupingByDisjointKeyNeedsNoShuffle(String source, boolean isShuffled) {
        String plan = formatPlan(planQuery("SELECT count(*) FROM " + source, WORKER_COUNT, Set.of()));

        assertThat(plan.contains("hash(")).as(plan).isEqualTo(isShuffled);
    }

    @Test
    void filesWithoutPartnerAreNotScanned() {
        PlannedQuery query = planQuery(
                "SELECT sum(o.kind * l.kind) FROM orders o JOIN first_order_lines l ON o.id = l.id",
                WORKER_COUNT,
                Set.of(OptionalRule.CHECK_BENEFITS, OptionalRule.REDUCE_PROBE_SIDES));

        assertThat(query.scans())
                .extracting(scan -> scan.files().getFileCount())
                .containsExactlyInAnyOrder(1, 4000);
    }

    @Test
    void rulesCanBeDisabled() {
        assertThat(formatPlan(planQuery(
                        "SELECT * FROM orders JOIN order_lines USING (id)",
                        WORKER_COUNT,
                        Set.of(OptionalRule.ROUTE_BY_BOUNDS))))
                .doesNotContain("bounds(");
        assertThat(formatPlan(planQuery(
                        "SELECT count(*) FROM orders GROUP BY id", WORKER_COUNT, Set.of(OptionalRule.GROUP_BY_BOUNDS))))
                .contains("hash(id)");
    }
}
