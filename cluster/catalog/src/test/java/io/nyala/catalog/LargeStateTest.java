package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.common.FileTrees;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.StateArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeStateTest {
    private static final int TABLE_ID = 20_000;
    private static final int VIEW_ID = 20_001;
    private static final int CONTENT_BYTES = 33 << 20;

    /** Earlier releases accepted such metadata, so it must restore although it is beyond the limits. */
    @Test
    void rootAndBlobThatExceedALogEntryAreRestoredAndRecoveredFromAWorker(@TempDir Path directory) throws IOException {
        Path backup = directory.resolve("backup");
        StateArchive.writeArchive(backup, createLargeState());
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            FileTrees.deleteTree(cluster.getCatalogDirectory(0));
            CatalogServer.restoreStorage(cluster.getCatalogDirectory(0), backup);
            cluster.startAll(1);
            TestTables.createTable(cluster.getWorker(0), "later", true);

            cluster.stopCatalog(0);
            FileTrees.deleteTree(cluster.getCatalogDirectory(0));
            cluster.startCatalog(0);
            cluster.waitForLeader();

            MetadataState state =
                    CatalogBackup.fetchState(cluster.getWorkerTransport(0), cluster.getCatalogAddresses());
            assertThat(state.findRelation(Schema.PUBLIC_ID, "later")).isPresent();
            assertThat(state.findRelation(VIEW_ID)).isPresent();
            assertThat(state.findTable(TABLE_ID)
                            .orElseThrow()
                            .getExtensions()
                            .getValue(-1)
                            .size())
                    .isEqualTo(CONTENT_BYTES);
        }
    }

    private static MetadataState createLargeState() {
        MetadataEditor editor = new MetadataEditor(MetadataState.INITIAL);
        MetadataState.createBootstrapChanges("admin", null).forEach(editor::applyChange);
        editor.applyChange(new Change.CreateTable(
                TABLE_ID, Schema.PUBLIC_ID, "shipments", Role.ADMINISTRATOR_ID, TestTables.COLUMNS, List.of()));
        editor.applyChange(new Change.SetExtension(TABLE_ID, -1, ByteString.copyFrom(new byte[CONTENT_BYTES]), null));
        editor.applyChange(new Change.CreateView(
                VIEW_ID,
                Schema.PUBLIC_ID,
                "report",
                Role.ADMINISTRATOR_ID,
                new ViewDefinition("x".repeat(CONTENT_BYTES), TestTables.COLUMNS, List.of(), List.of())));
        return editor.finish().state();
    }
}
