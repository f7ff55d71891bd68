package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SortPlanningTest {
    @Test
    void sortsALargeInputOnTheScanningNodes() {
        assertThat(explainQuery("SELECT id, weight FROM shipments ORDER BY weight DESC"))
                .containsSubsequence("Merge from fragment 1 by weight DESC", "on source nodes", "Sort by weight DESC");
    }

    @Test
    void sortsASmallInputOnTheCoordinator() {
        assertThat(explainQuery("SELECT id FROM shipments WHERE customer_id = 5 ORDER BY weight"))
                .doesNotContain("Merge");
    }

    @Test
    void sortsTheInputOfAWindowWithoutPartitionsOnTheScanningNodes() {
        assertThat(explainQuery("SELECT sum(weight) OVER (ORDER BY id) FROM shipments"))
                .containsSubsequence("Window", "Merge from fragment 1 by id", "on source nodes", "Sort by id");
    }

    @Test
    void limitsTheMergeOfALargeTopN() {
        assertThat(explainQuery("SELECT * FROM shipments ORDER BY weight LIMIT 1000000"))
                .containsSubsequence("Limit 1000000", "Merge from fragment 1", "on source nodes", "Top 1000000");
    }

    @Test
    void shufflesAUnionWhoseInputsRunOnDifferentNodes() {
        assertThat(explainQuery(
                        "SELECT id FROM shipments UNION ALL SELECT shipment_id FROM events GROUP BY 1 ORDER BY 1"))
                .containsSubsequence("Merge from fragment", "on hash nodes, output: broadcast", "Sort by id", "Union");
    }
}
