package io.nyala.runtime.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.health.MembershipView;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.plan.DistributedPlan;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HolderResolverTest {
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;

    private MetadataState state = MetadataState.INITIAL;

    @Test
    void findsBothPartsOfASetThatWasSplitBeforeItsHoldersWereLost() {
        MetadataState.createBootstrapChanges("admin", null).forEach(this::commitChange);
        commitChange(new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED));
        commitChange(new Change.CreateTable(
                TABLE_ID,
                Schema.PUBLIC_ID,
                "t",
                Role.ADMINISTRATOR_ID,
                List.of(new Column(1, "id", DataType.BIGINT, false)),
                List.of()));
        ColumnMapping mapping = new ColumnMapping(Map.of(1, "id"));
        commitChange(new Change.AddFiles(
                TABLE_ID,
                LongStream.of(1, 2)
                        .mapToObj(fileId -> new NewFile(fileId, 1000, 1, 0, List.of("lost"), mapping, List.of()))
                        .toList(),
                WriteStatistics.EMPTY));
        MetadataSnapshot snapshot = state;
        commitChange(new Change.SplitReplicaSet(0, Map.of(TABLE_ID, List.of(2L))));
        moveSet(0, "first");
        moveSet(1, "second");

        TableMetadata table = snapshot.findTable(TABLE_ID).orElseThrow();
        List<DataFile> files = table.streamFiles().toList();
        PlannedQuery query = new PlannedQuery(
                new DistributedPlan(List.of()),
                List.of(new BoundScan(table, List.copyOf(files))),
                new IdentityHashMap<>());
        EvaluationContext context = new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
        HolderResolver resolver = new HolderResolver(
                new QueryRequest(query, snapshot, () -> state, _ -> _ -> true, context, RunOptions.DEFAULT, () -> 0),
                new MembershipView(List.of()));

        assertThat(files)
                .map(file -> resolver.listFileHolders(FileCursor.ofFile(file)))
                .containsExactly(List.of("first"), List.of("second"));
    }

    private void moveSet(int setId, String workerName) {
        commitChange(
                new Change.UpdateReplicaSet(setId, state.getReplicaSet(setId).modifiedVersion(), List.of(workerName)));
    }

    private void commitChange(Change change) {
        MetadataEditor editor = new MetadataEditor(state);
        editor.applyChange(change);
        state = editor.finish().state();
    }
}
