package io.nyala.coordinator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.coordinator.client.InternalChannel;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.state.Snapshots;
import io.nyala.metadata.statistics.WriteStatistics;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CommitClientsTest {
    private static final int TABLE_ID = 20_000;

    /** Otherwise an abandoned INSERT could follow its client's DELETE, which had found no row. */
    @Test
    void rowChangeWithoutRowsConflictsWithAnAppend() {
        CommitClients clients = new CommitClients(new InternalChannel(), () -> {});
        List<Change> append = List.of(new Change.AddFiles(TABLE_ID, List.of(), WriteStatistics.EMPTY));

        CommitClient deletion = clients.createClient(List.of(), Set.of(TABLE_ID), Snapshots.createEmpty());

        assertThat(deletion.order().getExclusiveKeysList())
                .isNotEmpty()
                .isEqualTo(clients.createClient(append, Set.of(), Snapshots.createEmpty())
                        .order()
                        .getSharedKeysList());
    }
}
