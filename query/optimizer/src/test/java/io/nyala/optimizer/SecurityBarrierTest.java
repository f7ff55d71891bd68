package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.VisibleKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityBarrierTest {
    /** planView replaces each ORDER BY of two keys with a barrier. */
    private static final String SHIPMENTS = "(SELECT * FROM shipments WHERE status = 1 ORDER BY id, status) v";

    private static final String ORDERS = "(SELECT * FROM orders WHERE kind = 1 ORDER BY id, kind) v";

    /** These views read no row that they hide. */
    private static final String RECENT_SHIPMENTS =
            "(SELECT * FROM shipments WHERE day > date '2026-01-01' ORDER BY id, status) v";

    private static final String ALL_ORDERS = "(SELECT * FROM orders ORDER BY id, kind) v";

    private static final String CONDITIONS = " WHERE day = date '2026-01-02' AND weight > 5 AND 1 / weight > 0";

    @Test
    void onlyConditionsOnVisiblePartitionKeysReachTheScanOfAViewThatHidesRows() {
        PlannedQuery planned = planView("SELECT id FROM " + SHIPMENTS + CONDITIONS);

        assertThat(planned.scans().getFirst().files().listFiles()).hasSize(1);
        assertThat(formatScan(planned)).contains("status = 1").doesNotContain("/", "weight > 5");
    }

    @Test
    void noConditionReachesTheScanIfThePartitionKeyIsHidden() {
        PlannedQuery planned =
                planView("SELECT id FROM " + SHIPMENTS + CONDITIONS, BarrierPruning.DEFERRED, false, Set.of());

        assertThat(planned.scans().getFirst().files().listFiles()).hasSize(100);
        assertThat(formatScan(planned)).contains("status = 1").doesNotContain("/", "weight > 5", "2026-01-02");
    }

    @Test
    void onlyLeakproofConditionsReachTheScanOfAViewThatAdmitsWholeFiles() {
        PlannedQuery planned =
                planView("SELECT id FROM " + RECENT_SHIPMENTS + CONDITIONS, BarrierPruning.DEFERRED, false, Set.of());

        assertThat(planned.scans().getFirst().files().listFiles()).hasSize(1);
        assertThat(formatScan(planned)).contains("weight > 5").doesNotContain("/");
    }

    @ParameterizedTest
    @EnumSource(names = {"PRUNE_PARTITIONS", "PUSH_PREDICATES"})
    void noConditionReachesAScanThatReadsHiddenPartitionsBecauseOfADisabledRule(OptionalRule rule) {
        PlannedQuery planned = planView(
                "SELECT id FROM " + RECENT_SHIPMENTS + CONDITIONS, BarrierPruning.DEFERRED, false, Set.of(rule));

        assertThat(formatScan(planned)).doesNotContain("weight > 5", "2026-01-02");
        assertThat(PlannerFixture.formatPlan(planned)).contains("Limit all");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE id = 123456", "ORDER BY id LIMIT 10"})
    void boundsSelectFilesOnlyIfNoHiddenRowSetsThem(String clause) {
        assertThat(planView("SELECT * FROM " + ALL_ORDERS + " " + clause)
                        .scans()
                        .getFirst()
                        .files()
                        .listFiles())
                .hasSize(1);
        assertThat(planView("SELECT * FROM " + ORDERS + " " + clause)
                        .scans()
                        .getFirst()
                        .files()
                        .listFiles())
                .hasSize(1000);
    }

    /** The order of the files shows in that of tied rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM %s ORDER BY id DESC LIMIT 8",
                "SELECT * FROM (SELECT * FROM %s LIMIT 9) f ORDER BY id LIMIT 8"
            })
    void filesAreNotOrderedByTheBoundsOfHiddenRows(String template) {
        String view = ORDERS.replace("orders", "updated_orders");
        for (BarrierPruning pruning : List.of(BarrierPruning.DEFERRED, BarrierPruning.NONE)) {
            assertThat(planView(template.formatted(view), pruning, true, Set.of())
                            .scans()
                            .getFirst()
                            .files()
                            .listFiles())
                    .isEqualTo(planView("SELECT * FROM " + view)
                            .scans()
                            .getFirst()
                            .files()
                            .listFiles());
        }
    }

    @Test
    void indexIsNotUsedIfItCoversHiddenPartitions() {
        assertThat(asksForIndex("(SELECT * FROM shipments ORDER BY id, status) v"))
                .isTrue();
        assertThat(asksForIndex(RECENT_SHIPMENTS)).isFalse();
    }

    private static boolean asksForIndex(String view) {
        AtomicBoolean isAsked = new AtomicBoolean();
        DerivedData indexes = new DerivedData() {
            @Override
            public List<Rollup> listRollups(int tableId) {
                return List.of();
            }

            @Override
            public @Nullable TableIndex findIndex(int tableId, int columnId, DataType type) {
                isAsked.set(true);
                return null;
            }
        };
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query =
                PlannerFixture.analyzeQuery("SELECT id FROM " + view + " WHERE customer_id = 5", allocator);
        PlanningContext context = PlannerFixture.createContext(allocator, 4, Set.of());
        QueryPlanner.planQuery(
                addBarriers(query, BarrierPruning.DEFERRED, true),
                query.getResultColumns(),
                new PlanningContext(
                        context.snapshot(),
                        context.evaluationContext(),
                        allocator,
                        4,
                        1L << 30,
                        Set.of(),
                        indexes,
                        _ -> Set.of()));
        return isAsked.get();
    }

    private static String formatScan(PlannedQuery planned) {
        List<String> lines = PlannerFixture.formatPlan(planned)
                .lines()
                .filter(line -> line.contains("Scan shipments"))
                .toList();
        assertThat(lines).hasSize(1);
        return lines.getFirst();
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
            for (String view : List.of(ORDERS, ALL_ORDERS)) {
                assertThat(describeShape(template.formatted(view, "v.id " + operator + " 100000000")))
                        .isEqualTo(describeShape(template.formatted(view, "v.id " + operator + " 99999999")));
            }
            for (String view : List.of(SHIPMENTS, RECENT_SHIPMENTS)) {
                assertThat(describeShape(template.formatted(view, "v.weight " + operator + " 5001")))
                        .isEqualTo(describeShape(template.formatted(view, "v.weight " + operator + " 1")));
            }
        }
        assertThat(describeShape(template.formatted(SHIPMENTS, "v.day = date '2026-04-11'")))
                .isEqualTo(describeShape(template.formatted(SHIPMENTS, "v.day = date '2026-04-10'")));
    }

    @Test
    void plansATopNAboveABarrierOverAnAggregate() {
        String sql = """
                SELECT * FROM (SELECT DISTINCT customer_id, weight FROM shipments ORDER BY 1, 2) v
                ORDER BY 2 DESC LIMIT 10""";

        assertThat(PlannerFixture.formatPlan(planView(sql, BarrierPruning.NONE, true, Set.of())))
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
        return planView(sql, BarrierPruning.DEFERRED, true, Set.of());
    }

    private static PlannedQuery planView(
            String sql, BarrierPruning pruning, boolean areKeysVisible, Set<OptionalRule> disabledRules) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query = PlannerFixture.analyzeQuery(sql, allocator);
        return PlannerFixture.planRoot(
                addBarriers(query, pruning, areKeysVisible), query.getResultColumns(), allocator, 4, disabledRules);
    }

    private static PlanNode addBarriers(AnalyzedQuery query, BarrierPruning pruning, boolean areKeysVisible) {
        return PlanTraversal.rewriteBottomUp(
                query.root(),
                node -> node instanceof Sort sort && sort.keys().size() == 2
                        ? new SecurityBarrier(
                                sort.input(), "v", pruning, VisibleKey.findKeys(sort, _ -> areKeysVisible), false)
                        : node);
    }
}
