package io.nyala.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.catalog.proto.AdoptionStep;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.StatisticsCollector;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogStoreTest {
    private static final int TABLE_ID = 20_000;
    private static final List<Column> COLUMNS = List.of(new Column(1, "weight", DataType.INTEGER, false));

    private final CatalogStore store = new CatalogStore();

    @BeforeEach
    void createTable() throws IOException {
        commit(createRequest(
                1,
                MetadataState.createBootstrapChanges("admin", null, FeatureLevel.UNRECORDED)
                        .toArray(Change[]::new)));
        commit(createRequest(
                2,
                new Change.CreateTable(
                        TABLE_ID, Schema.PUBLIC_ID, "shipments", Role.ADMINISTRATOR_ID, COLUMNS, List.of())));
    }

    @Test
    void resentCommitIsAppliedOnceAndReportsItsVersion() throws IOException {
        CommitRequest.Builder request = createRequest(3, createWrite(0, 10));
        long version = commit(request).getVersion();
        commit(createRequest(4, createWrite(0, 10)));

        CommitResponse repeated = commit(request.setRetry(true));

        assertThat(repeated.getOutcome()).isEqualTo(CommitResponse.Outcome.OUTCOME_APPLIED);
        assertThat(repeated.getVersion()).isEqualTo(version);
        assertThat(getStatistics().fileCount()).isEqualTo(2);
    }

    @Test
    void lateCopyOfRejectedCommitIsNotApplied() throws IOException {
        CommitRequest.Builder request =
                createRequest(3, new Change.CreateSchema(30_000, "public", Role.ADMINISTRATOR_ID));
        assertThat(commit(request.clone().setRetry(true)).getSqlState()).isEqualTo(SqlState.DUPLICATE_SCHEMA.getCode());
        commit(createRequest(4, new Change.RenameSchema(Schema.PUBLIC_ID, "former")));

        assertThat(commit(request).getOutcome()).isEqualTo(CommitResponse.Outcome.OUTCOME_REJECTED);
    }

    @Test
    void retryBeyondTheRememberedCommitsHasUnknownOutcome() throws IOException {
        CommitRequest.Builder request = createRequest(3, new Change.DropNotNull(TABLE_ID, 1));
        for (int commitId = 3; commitId < 34_000; commitId++) {
            commit(createRequest(commitId, new Change.DropNotNull(TABLE_ID, 1)));
        }

        assertThat(commit(request.setRetry(true)).getSqlState())
                .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN.getCode());
    }

    @Test
    void abortedWriteCannotCommit() throws IOException {
        Change.AddFiles write = createWrite(0, 10);
        commit(createRequest(0)
                .addWriteIds(FileIds.getWriteId(write.files().getFirst().fileId())));

        assertThat(commit(createRequest(3, write)).getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE.getCode());
        assertThat(getStatistics().fileCount()).isZero();
    }

    @Test
    void repeatedLabelAppliesNothingAndAbortsItsWrite() throws IOException {
        commit(createRequest(3, new Change.RecordLabel(TABLE_ID, "monday"), createWrite(0, 10)));
        Change.AddFiles write = createWrite(0, 10);

        CommitResponse response = commit(createRequest(4, write, new Change.RecordLabel(TABLE_ID, "monday"))
                .addWriteIds(FileIds.getWriteId(write.files().getFirst().fileId())));

        assertThat(response.getOutcome()).isEqualTo(CommitResponse.Outcome.OUTCOME_DUPLICATE_LABEL);
        assertThat(getStatistics().fileCount()).isEqualTo(1);
        assertThat(store.getState().getOpenWrites()).isEmpty();
    }

    @Test
    void statisticsArePublishedOnlyWhenTheyChangeMaterially(@TempDir Path directory) throws IOException {
        commit(createRequest(3, createWrite(0, 10_000)));
        ColumnStatistics first = getStatistics().columnsById().get(1);
        assertThat(first.distinctCount()).isBetween(9_000L, 11_000L);
        store.findImage().writeImage(directory.resolve("image"));
        store.resetTo(CatalogImage.readImage(directory.resolve("image")));

        commit(createRequest(4, createWrite(5_000, 10_100)));
        assertThat(getStatistics().columnsById().get(1)).isEqualTo(first);

        Change.AddFiles writeBeforeWidening = createWrite(10_000, 20_000);
        commit(createRequest(5, new Change.AlterColumnType(TABLE_ID, 1, DataType.DOUBLE)));
        commit(createRequest(6, writeBeforeWidening));
        assertThat(getStatistics().columnsById().get(1).distinctCount()).isBetween(18_000L, 22_000L);
        assertThat(getStatistics().columnsById().get(1).maximum()).isEqualTo(19_999.0);
    }

    @Test
    void writesAfterARestoreExtendTheRestoredStatistics() throws IOException {
        commit(createRequest(0, createWrite(0, 10_000)));
        ColumnStatistics expected = getStatistics().columnsById().get(1);
        adoptCurrentState(true);

        commit(createRequest(0, createWrite(7, 8)));
        commit(createRequest(0, createWrite(8, 9)));
        assertThat(getStatistics().columnsById().get(1)).isEqualTo(expected);

        commit(createRequest(0, createWrite(5_000, 50_000)));
        assertThat(getStatistics().columnsById().get(1).distinctCount()).isBetween(40_000L, 55_000L);
        assertThat(getStatistics().columnsById().get(1).minimum()).isEqualTo(0L);
        assertThat(getStatistics().columnsById().get(1).maximum()).isEqualTo(49_999L);
    }

    @Test
    void adoptionOfAnEarlierReleaseReplaysWithoutSeeding() throws IOException {
        commit(createRequest(0, createWrite(0, 10_000)));
        adoptCurrentState(false);

        commit(createRequest(0, createWrite(7, 8)));
        assertThat(getStatistics().columnsById().get(1).distinctCount()).isEqualTo(1);
    }

    /** @param keepsSeedFlag whether the entries keep seeds_sketches, which earlier releases do not write */
    private void adoptCurrentState(boolean keepsSeedFlag) throws IOException {
        Adoption adoption = new Adoption(MetadataState.INITIAL, store.getState(), FeatureLevel.SUPPORTED);
        store.resetTo(CatalogImage.EMPTY);
        while (adoption.hasNextEntry()) {
            CatalogEntry.Builder entry = adoption.takeNextEntry().toBuilder();
            if (!keepsSeedFlag) {
                entry.getAdoptionBuilder().clearSeedsSketches();
            }
            store.applyEntry(entry.build());
        }
    }

    /** Build 917ad862 stored no comments in the undo entries of any feature level, so its leader had that blob. */
    @Test
    void adoptionMayOmitAnUndoDefinitionWithoutItsComments() throws IOException {
        commit(createRequest(0, new Change.SetExtension(TABLE_ID, -1, ByteString.copyFromUtf8("comment"), null)));
        Change rename = new Change.RenameColumn(TABLE_ID, 1, "mass");
        MetadataEditor editor = new MetadataEditor(store.getState());
        editor.applyChange(new Operation.RaiseFeatureLevel(Feature.COMPACT_UNDO_DEFINITIONS.getLevel()));
        editor.applyChange(rename);
        MetadataState adoptedState = editor.finish().state();
        commit(createRequest(0, rename));

        store.applyEntry(CatalogEntry.newBuilder()
                .setFormatVersion(CatalogStore.ENTRY_FORMAT_VERSION)
                .setAdoption(AdoptionStep.newBuilder()
                        .setBaseChainHash(store.getState().getChainHash())
                        .setRoot(StateCodec.encodeRoot(adoptedState)))
                .build());

        assertThat(store.getState().getChainHash()).isEqualTo(adoptedState.getChainHash());
        assertThat(store.getState().indexBlobs())
                .containsOnlyKeys(adoptedState.indexBlobs().keySet());
    }

    /** A release that does not know a level would reject its operation, and then diverge. It stops at an unknown entry format. */
    @Test
    void entryThatRaisesTheFeatureLevelHasThatLevelAsItsFormatVersion() throws IOException {
        CatalogEntry entry = CatalogStore.createEntry(List.of(new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED)));
        assertThat(entry.getFormatVersion()).isEqualTo(FeatureLevel.SUPPORTED);
        assertThat(CatalogStore.createEntry(List.of(new Operation.RaiseFeatureLevel(4)))
                        .getFormatVersion())
                .as("the highest version that the builds of level 4 read")
                .isEqualTo(3);
        store.applyEntry(entry);
        assertThat(store.getState().getFeatureLevel()).isEqualTo(FeatureLevel.SUPPORTED);

        assertThatThrownBy(() -> store.applyEntry(
                        CatalogStore.createEntry(List.of(new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED + 1)))))
                .hasMessageContaining("needs a later release");
        assertThat(CatalogStore.createEntry(List.of(new Change.DropNotNull(TABLE_ID, 1)))
                        .getFormatVersion())
                .isEqualTo(CatalogStore.ENTRY_FORMAT_VERSION);
    }

    private TableStatistics getStatistics() {
        return store.getState().findTable(TABLE_ID).orElseThrow().getStatistics();
    }

    private Change.AddFiles createWrite(long firstWeight, long endWeight) throws IOException {
        long writeId = commit(createRequest(0, new Operation.BeginWrite(new NodeIdentity("worker-1", 1))))
                .getFirstWriteId();
        long[] weights = LongStream.range(firstWeight, endWeight).toArray();
        StatisticsCollector collector = new StatisticsCollector(COLUMNS);
        collector.addVector(0, new LongVector(weights, null, weights.length));
        NewFile file = new NewFile(
                FileIds.createFileId(writeId, 0),
                100,
                weights.length,
                1,
                List.of("worker-1"),
                ColumnMapping.of(COLUMNS, List.of()),
                List.of());
        return new Change.AddFiles(TABLE_ID, List.of(file), collector.build());
    }

    private CommitRequest.Builder createRequest(long commitId, Change... changes) {
        return CommitRequest.newBuilder()
                .setCommitId(commitId)
                .setSenderVersion(store.getState().getVersion())
                .setChanges(ChangeWriter.encodeChanges(List.of(changes)));
    }

    private CommitResponse commit(CommitRequest.Builder request) throws IOException {
        return store.applyEntry(CatalogEntry.newBuilder()
                .setFormatVersion(CatalogStore.ENTRY_FORMAT_VERSION)
                .setCommit(request.build().toByteString())
                .build());
    }
}
