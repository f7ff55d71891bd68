package io.nyala.coordinator.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.state.Snapshots;
import io.nyala.optimizer.Rollup;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.RollupProposal;
import io.nyala.vector.type.DataType;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollupAdvisorTest {
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;
    private long nowNanos;
    private int nextObjectId = TABLE_ID + 1;
    private final RollupAdvisor advisor = new RollupAdvisor(() -> nowNanos);
    private MetadataSnapshot snapshot = Snapshots.createEmpty(FeatureLevel.SUPPORTED)
            .withUncommitted(List.of(new Change.CreateTable(
                    TABLE_ID,
                    2200,
                    "facts",
                    10,
                    List.of(new Column(1, "kind", DataType.BIGINT, false), new Column(2, "id", DataType.BIGINT, false)),
                    List.of())));

    @Test
    void createsARollupOnceItIsBothRepeatedAndCostly() {
        assertThat(countProposalsUntilCreation(1, RollupAdvisor.MIN_CPU_TIME))
                .isEqualTo(RollupAdvisor.MIN_PROPOSAL_COUNT);
        assertThat(countProposalsUntilCreation(2, RollupAdvisor.MIN_CPU_TIME.dividedBy(50)))
                .isEqualTo(50);
        assertThat(countProposalsUntilCreation(1, RollupAdvisor.MIN_CPU_TIME)).isEqualTo(-1);
        IntStream.range(3, 30).forEach(shape -> countProposalsUntilCreation(shape, RollupAdvisor.MIN_CPU_TIME));
        assertThat(RollupAdvisor.listRollups(snapshot)).hasSize(RollupAdvisor.MAX_ROLLUPS_PER_TABLE);
    }

    @Test
    void dropsUnusedAndInvalidRollups() {
        countProposalsUntilCreation(1, RollupAdvisor.MIN_CPU_TIME);
        countProposalsUntilCreation(2, RollupAdvisor.MIN_CPU_TIME);
        List<CatalogObject> rollups = RollupAdvisor.listRollups(snapshot);
        assertThat(advisor.findObsoleteRollups(snapshot, _ -> createStatus(7))).isEmpty();
        nowNanos += RequestedSources.IDLE_TIMEOUT.toNanos() + 1;
        assertThat(advisor.findObsoleteRollups(
                        snapshot, rollup -> createStatus(rollup.equals(rollups.getFirst()) ? 8 : 7)))
                .containsExactly(rollups.getLast());
        snapshot = snapshot.withUncommitted(List.of(new Change.DropColumn(TABLE_ID, 1, false)));
        assertThat(advisor.findObsoleteRollups(snapshot, _ -> createStatus(9))).isEqualTo(rollups);
    }

    @Test
    void dropsARollupThatSkipsMostFilesAndDoesNotCreateItAgain() {
        countProposalsUntilCreation(1, RollupAdvisor.MIN_CPU_TIME);
        DerivedStatus.Builder status = DerivedStatus.newBuilder().setFileCount(10);
        assertThat(advisor.findObsoleteRollups(
                        snapshot, _ -> status.setSkippedFileCount(5).build()))
                .isEmpty();
        List<CatalogObject> rollups = advisor.findObsoleteRollups(
                snapshot, _ -> status.setSkippedFileCount(6).build());
        assertThat(rollups).hasSize(1);
        snapshot = snapshot.withUncommitted(
                List.of(new Change.DropObject(rollups.getFirst().id())));
        assertThat(countProposalsUntilCreation(1, RollupAdvisor.MIN_CPU_TIME)).isEqualTo(-1);
        nowNanos += RequestedSources.IDLE_TIMEOUT.toNanos() + 1;
        assertThat(countProposalsUntilCreation(1, RollupAdvisor.MIN_CPU_TIME)).isPositive();
    }

    @Test
    void budgetLimitsBuildTimeAndSpace() {
        BuildBudget budget = new BuildBudget(0.1, 1000, () -> nowNanos);
        int buildCount = 0;
        for (int second = 0; second < 1000; second++, nowNanos += 1_000_000_000) {
            if (budget.allowsBuild()) {
                budget.recordBuild(1_000_000_000, 1);
                buildCount++;
            }
        }
        assertThat(buildCount).isBetween(100, 103);
        nowNanos += Duration.ofHours(1).toNanos();
        budget.recordBuild(0, 900);
        assertThat(budget.allowsBuild()).isFalse();
        budget.setUsedBytes(999);
        assertThat(budget.allowsBuild()).isTrue();
    }

    private static DerivedStatus createStatus(long lastUseMicros) {
        return DerivedStatus.newBuilder().setLastUseMicros(lastUseMicros).build();
    }

    /** Returns -1 if 100 proposals create nothing. */
    private int countProposalsUntilCreation(long shape, Duration cpuTime) {
        ScanColumn kind = RollupDefinition.createSourceColumn(
                new ScanColumn(new Expression.Column(0, "", DataType.BIGINT), 1, -1));
        RollupDefinition definition = new RollupDefinition(
                new TableScan(0, TABLE_ID, "", List.of(kind), Literal.TRUE, List.of(kind.column()), false),
                null,
                List.of(new Expression.Comparison(
                        ComparisonOperator.LESS, kind.column(), new Literal(shape, DataType.BIGINT))),
                List.of(RollupDefinition.Measure.ROW_COUNT),
                ZoneOffset.UTC,
                true);
        RollupProposal proposal = RollupProposal.newBuilder()
                .setTableId(TABLE_ID)
                .setCpuNanos(cpuTime.toNanos())
                .setDefinition(AutomaticRollups.encodeDefinition(new Rollup("", definition)))
                .build();
        for (int count = 1; count <= 100; count++) {
            if (advisor.recordProposal(proposal, snapshot)) {
                snapshot = snapshot.withUncommitted(List.of(new Change.CreateObject(new CatalogObject(
                        nextObjectId++,
                        ObjectKind.ROLLUP,
                        TABLE_ID,
                        RollupAdvisor.getName(proposal),
                        0,
                        List.of(),
                        proposal.getDefinition()))));
                return count;
            }
        }
        return -1;
    }
}
