package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RollupProposalTest {
    @Test
    void constantsAndTheOrderOfClausesDoNotChangeAProposal() {
        List<Rollup> proposals = listProposals(
                "SELECT region_id, avg(weight), max(id + 0) FROM shipments JOIN depots d (depot_id) USING (depot_id) WHERE status = 1 GROUP BY 1");
        assertThat(proposals)
                .hasSize(1)
                .isEqualTo(
                        listProposals(
                                "SELECT max(id + 0), avg(weight) FROM shipments WHERE depot_id IN (4, 5) AND day > '2026-02-01' GROUP BY status"));
    }

    @Test
    void proposesNothingThatWouldSaveLittle() {
        assertThat(listProposals("SELECT count(*) FROM shipments GROUP BY customer_id"))
                .isEmpty();
        assertThat(listProposals("SELECT count(*) FROM shipments WHERE weight > 5 GROUP BY depot_id"))
                .isEmpty();
        assertThat(listProposals("SELECT array_agg(status) FROM shipments GROUP BY depot_id"))
                .isEmpty();
        assertThat(listProposals("SELECT count(*) FROM depots GROUP BY region_id"))
                .isEmpty();
    }

    /** The build reads hidden rows, and the time of later queries shows whether it has succeeded. */
    @Test
    void proposesNoExpressionOverHiddenRows() {
        for (String sql : List.of(
                "SELECT max(1 / (weight - 7)) FROM shipments GROUP BY status",
                "SELECT count(*) FILTER (WHERE id = 7) FROM shipments GROUP BY status",
                "SELECT count(*) FROM shipments GROUP BY CASE WHEN status = 1 THEN depot_id END")) {
            assertThat(listProposals(sql, BarrierPruning.UNRESTRICTED)).as(sql).hasSize(1);
            assertThat(listProposals(sql, BarrierPruning.DEFERRED)).as(sql).isEmpty();
        }
        assertThat(listProposals(
                        "SELECT count(*), avg(weight), max(id) FROM shipments GROUP BY status",
                        BarrierPruning.DEFERRED))
                .hasSize(1);
    }

    @Test
    void proposesNoAggregateThatCanFailOverHiddenRows() {
        for (String call : List.of("sum(1e308::float8)", "approx_percentile(1, weight)")) {
            String sql = "SELECT " + call + " FROM shipments GROUP BY status";
            assertThat(listProposals(sql, BarrierPruning.UNRESTRICTED)).as(sql).hasSize(1);
            assertThat(listProposals(sql, BarrierPruning.DEFERRED)).as(sql).isEmpty();
        }
    }

    @Test
    void proposesNoStatesThatGrowLikeTheRows() {
        for (String call : List.of(
                "count(DISTINCT customer_id)",
                "approx_count_distinct(customer_id)",
                "approx_percentile(weight, 0.5)")) {
            assertThat(listProposals("SELECT " + call + " FROM shipments GROUP BY depot_id, status"))
                    .as(call)
                    .isEmpty();
            assertThat(listProposals("SELECT " + call + " FROM shipments GROUP BY day"))
                    .as(call)
                    .hasSize(1);
        }
    }

    @Test
    void proposesNoJoinThatMultipliesRows() {
        String format = "SELECT sum(shipments.id * customers.id) FROM shipments JOIN customers ON %s WHERE status = 1";
        assertThat(listProposals(format.formatted("customer_id = customers.id")))
                .hasSize(1);
        assertThat(listProposals(format.formatted("weight = region_id"))).isEmpty();
    }

    /** The key of the query cache has the column ids, so they must not depend on which statements are sampled. */
    @Test
    void samplingDoesNotChangeThePlan() {
        for (String sql : List.of(
                "SELECT status, avg(weight), count(DISTINCT day) FROM shipments GROUP BY ROLLUP (status)",
                "SELECT status, avg(weight) FROM shipments GROUP BY status",
                "SELECT customer_id, avg(weight) FROM shipments GROUP BY customer_id",
                "SELECT avg(total) FROM (SELECT avg(weight) AS total FROM shipments GROUP BY status) totals")) {
            assertThat(planQuery(sql, null, 0, new ArrayList<>()).plan())
                    .as(sql)
                    .isEqualTo(planQuery(sql, null, 1, new ArrayList<>()).plan());
        }
    }

    private static List<Rollup> listProposals(String sql) {
        return listProposals(sql, null);
    }

    private static List<Rollup> listProposals(String sql, BarrierPruning pruning) {
        List<Rollup> proposals = new ArrayList<>();
        var _ = planQuery(sql, pruning, 0, proposals);
        return proposals;
    }

    /**
     * @param pruning that of a security barrier above each scan, or null for no barrier
     * @param samplingDraw 0 puts the statement into the sample that makes proposals, and 1 leaves it out
     */
    private static PlannedQuery planQuery(
            String sql, BarrierPruning pruning, double samplingDraw, List<Rollup> proposals) {
        DerivedData derivedData = new DerivedData() {
            @Override
            public List<Rollup> listRollups(int tableId) {
                return List.of();
            }

            @Override
            public boolean acceptsProposals() {
                return true;
            }

            @Override
            public double getSamplingDraw() {
                return samplingDraw;
            }

            @Override
            public void proposeRollup(Rollup rollup, double probability) {
                proposals.add(rollup);
            }
        };
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query = PlannerFixture.analyzeQuery(sql, allocator);
        PlanningContext base = PlannerFixture.createContext(allocator, 4, Set.of());
        return QueryPlanner.planQuery(
                PlanTraversal.rewriteBottomUp(
                        query.root(),
                        node -> pruning != null && node instanceof PlanNode.TableScan
                                ? new PlanNode.SecurityBarrier(node, "v", pruning, Set.of(), false)
                                : node),
                query.getResultColumns(),
                new PlanningContext(
                        base.snapshot(),
                        base.evaluationContext(),
                        allocator,
                        4,
                        base.nodeMemoryBytes(),
                        Set.of(),
                        derivedData,
                        _ -> Set.of()));
    }
}
