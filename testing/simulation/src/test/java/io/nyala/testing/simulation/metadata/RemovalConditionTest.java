package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.ReplicaVerifier;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A file whose only holder is worker a is committed between the check of that worker's removal and its commit. */
class RemovalConditionTest {
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;

    private MetadataState state = MetadataState.INITIAL;

    RemovalConditionTest() {
        commitChanges(MetadataState.createBootstrapChanges("admin", null));
        commitChanges(List.of(new Operation.StartEpoch(1, false)));
        List<Column> columns = List.of(new Column(1, "id", DataType.INTEGER, false));
        commitChanges(List.of(
                new Change.CreateTable(TABLE_ID, Schema.PUBLIC_ID, "t", Role.ADMINISTRATOR_ID, columns, List.of())));
    }

    @Test
    void removalFails() {
        long fileId = FileIds.createFileId(state.getNextWriteId(), 0);
        commitChanges(List.of(new Operation.BeginWrite(new NodeIdentity("b", 1))));
        List<Change> removal = new ArrayList<>(ReplicaVerifier.requireCondition(
                state, new Change.VerifyReplicas(List.of("a"), state.getVersion(), List.of())));
        removal.add(new Change.SetWorkerLifecycle("a", WorkerLifecycle.REMOVED));
        NewFile file = new NewFile(fileId, 1, 1, 0, List.of("a"), new ColumnMapping(Map.of(1, "id")), List.of());
        commitChanges(List.of(new Change.AddFiles(TABLE_ID, List.of(file), WriteStatistics.EMPTY)));

        assertThat(catchThrowable(() -> commitChanges(removal)))
                .as("the error of the removal")
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
    }

    private void commitChanges(List<? extends Change> changes) {
        MetadataEditor editor = new MetadataEditor(state);
        changes.forEach(editor::applyChange);
        state = editor.finish().state();
    }
}
