package io.nyala.catalog.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.Snapshots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeatureLevelPlannerTest {
    private final MetadataSnapshot state = Snapshots.createEmpty()
            .withUncommitted(List.of(
                    new Operation.SetWitnesses(List.of("witness")),
                    new Operation.RegisterReplicaSet(List.of("holder"))));

    @Test
    void oldestNodeDecides() {
        assertThat(FeatureLevelPlanner.findCommonLevel(state, 4, Map.of("witness", 4, "holder", 5)))
                .isEqualTo(4);
        assertThat(FeatureLevelPlanner.findCommonLevel(state, 3, Map.of("witness", 4, "holder", 4)))
                .isEqualTo(3);
        assertThat(FeatureLevelPlanner.findCommonLevel(state, 4, Map.of("witness", 4, "holder", 4, "new", 2)))
                .isEqualTo(2);
    }

    @Test
    void silentWorkerBlocksUntilItIsRemoved() {
        MetadataSnapshot removed =
                state.withUncommitted(List.of(new Change.SetWorkerLifecycle("holder", WorkerLifecycle.REMOVED)));

        assertThat(FeatureLevelPlanner.findCommonLevel(state, 4, Map.of("holder", 4)))
                .isZero();
        assertThat(FeatureLevelPlanner.findCommonLevel(state, 4, Map.of("witness", 4)))
                .isZero();
        assertThat(FeatureLevelPlanner.findCommonLevel(removed, 4, Map.of("witness", 4)))
                .isEqualTo(4);
    }

    @Test
    void leaderWaitsOnlyForRunningNodesBelowTheMinimumLevel() {
        Map<String, WorkerReport> current = Map.of(
                "a", WorkerReport.newBuilder().setSupportedFeatureLevel(7).build());
        Map<String, WorkerReport> outdated = Map.of(
                "a", WorkerReport.newBuilder().setSupportedFeatureLevel(6).build());
        MetadataState unraised = MetadataState.INITIAL;

        assertThat(FeatureLevelPlanner.findUpgradeWait(unraised, 7, outdated)
                        .orElseThrow()
                        .getReason())
                .contains("the worker a", "stop all nodes");
        assertThat(FeatureLevelPlanner.findUpgradeWait(unraised, 6, current)
                        .orElseThrow()
                        .getReason())
                .contains("a catalog replica", "stop all nodes");
        assertThat(FeatureLevelPlanner.findUpgradeWait(unraised, 0, current))
                .as("with a stopped replica")
                .isEmpty();
        assertThat(FeatureLevelPlanner.findUpgradeWait(state, 2, outdated))
                .as("after the rise")
                .isEmpty();
    }
}
