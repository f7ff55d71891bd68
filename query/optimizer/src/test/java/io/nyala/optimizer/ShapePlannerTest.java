package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.optimizer.planner.ReusablePlan;
import io.nyala.optimizer.planner.ShapePlanner;
import io.nyala.optimizer.template.QueryShape;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which plans become templates, and that a template binds to the plan which the optimizer would give. */
class ShapePlannerTest {
    private static final String JOIN = "SELECT capacity, sum(weight) FROM shipments JOIN depots d ON d.id = depot_id ";
    private static final String DASHBOARD = JOIN + "WHERE day BETWEEN '%s' AND '%s' AND status = %d GROUP BY capacity";
    private static final Set<OptionalRule> FORCED_RULES =
            Set.of(OptionalRule.CHECK_BENEFITS, OptionalRule.QUERY_BUILD_KEYS, OptionalRule.QUERY_TOP_KEYS);

    private Set<OptionalRule> disabledRules = Set.of();

    @Test
    void templateBindsOtherLiteralsAndFiles() {
        checkBinding(
                DASHBOARD.formatted("2026-01-01", "2026-01-03", 1), DASHBOARD.formatted("2026-02-01", "2026-02-03", 4));
    }

    @Test
    void templateBindsTheRangesOfARoutedJoin() {
        disabledRules = FORCED_RULES;
        String sql = "SELECT sum(o.kind + l.kind) FROM orders o JOIN order_lines l ON o.id = l.id"
                + " WHERE o.id BETWEEN %d AND %d AND l.kind < 9";

        PlannedQuery query = checkBinding(sql.formatted(150_000, 20_150_000), sql.formatted(30_150_000, 50_150_000));

        assertThat(query.plan().fragments()).anyMatch(fragment -> fragment.routing() != null);
    }

    @ParameterizedTest
    @CsvSource({"2026-02-01, 2026-02-20", "2026-02-01, 2026-02-02", "2030-02-01, 2030-02-04"})
    void scanOfAnotherSizeIsPlannedAgain(String firstDay, String lastDay) {
        ReusablePlan plan = createTemplates(DASHBOARD.formatted("2026-01-01", "2026-01-04", 1))
                .getFirst();

        assertThat(createPlanner(DASHBOARD.formatted(firstDay, lastDay, 1)).tryBind(plan))
                .isNull();
    }

    @Test
    void equalLiteralsShareASlot() {
        String sql = JOIN + "WHERE weight > %d AND (weight > %d OR status = 3) GROUP BY capacity";

        assertThat(findShape(sql.formatted(7, 7)).getRoot())
                .isEqualTo(findShape(sql.formatted(8, 8)).getRoot())
                .isNotEqualTo(findShape(sql.formatted(7, 8)).getRoot());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM shipments WHERE day = '2030-01-01'",
                "SELECT max(id) FROM parcels WHERE id < 5000",
                "SELECT count(*) FROM shipments WHERE day < '2026-03-01'",
                "SELECT id FROM parcels WHERE id < 5000 ORDER BY id LIMIT 1",
                "SELECT id, count(*) FROM orders WHERE kind = 3 GROUP BY id",
                "SELECT status, weight, count(*) FROM shipments WHERE status = 3 GROUP BY status, weight"
            })
    void planThatReliesOnItsFilesOrValuesIsNoTemplate(String sql) {
        disabledRules = FORCED_RULES;
        assertThat(createTemplates(sql)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM shipments LEFT JOIN (SELECT 2 AS two FROM depots) d ON status = two WHERE status > 3",
                "SELECT * FROM shipments JOIN (VALUES (1)) v (one) ON status = one WHERE status > 3",
                "SELECT * FROM (SELECT coalesce(capacity, 0) AS c FROM shipments LEFT JOIN depots d ON d.id = depot_id) t WHERE c > 3",
                "SELECT * FROM shipments WHERE depot_id IN (SELECT id FROM depots WHERE capacity = 3)",
                JOIN + "WHERE capacity > 3 GROUP BY capacity HAVING capacity > 3"
            })
    void conditionAboveAComputationHasNoShape(String sql) {
        disabledRules = FORCED_RULES;
        assertThat(findShape(sql)).isNull();
    }

    @Test
    void cteWithTwoReferencesHasNoShape() {
        String cte = "WITH large AS (SELECT id FROM depots WHERE capacity > 3) ";

        assertThat(findShape(cte + "SELECT * FROM large x JOIN large y ON x.id = y.id"))
                .isNull();
        assertThat(findShape(cte + "SELECT * FROM large x JOIN depots y ON x.id = y.id"))
                .isNotNull();
    }

    private PlannedQuery checkBinding(String firstSql, String sql) {
        assertThat(findShape(sql).getRoot()).isEqualTo(findShape(firstSql).getRoot());
        PlannedQuery query =
                createPlanner(sql).tryBind(createTemplates(firstSql).getFirst());
        PlannedQuery expected = PlannerFixture.planQuery(sql, 4, disabledRules);
        assertThat(PlannerFixture.formatPlan(query)).isEqualTo(PlannerFixture.formatPlan(expected));
        assertThat(listFiles(query)).isEqualTo(listFiles(expected));
        assertThat(listRoutedFiles(query)).isEqualTo(listRoutedFiles(expected));
        return query;
    }

    private static List<?> listFiles(PlannedQuery query) {
        return query.scans().stream()
                .map(scan -> scan.divideFiles().listFiles())
                .toList();
    }

    private static List<?> listRoutedFiles(PlannedQuery query) {
        return query.plan().fragments().stream()
                .map(Fragment::routing)
                .filter(Objects::nonNull)
                .map(routing -> Arrays.asList(routing.receiverFiles(), routing.senderFiles()))
                .toList();
    }

    private List<ReusablePlan> createTemplates(String sql) {
        List<ReusablePlan> plans = new ArrayList<>();
        createPlanner(sql).planQuery(plans::add);
        return plans;
    }

    private QueryShape findShape(String sql) {
        ColumnAllocator allocator = new ColumnAllocator();
        return QueryShape.findShape(
                PlannerFixture.analyzeQuery(sql, allocator).root(),
                PlannerFixture.createContext(allocator, 4, disabledRules));
    }

    private ShapePlanner createPlanner(String sql) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery analyzed = PlannerFixture.analyzeQuery(sql, allocator);
        PlanningContext context = PlannerFixture.createContext(allocator, 4, disabledRules);
        return new ShapePlanner(QueryShape.findShape(analyzed.root(), context), analyzed.getResultColumns(), context);
    }
}
