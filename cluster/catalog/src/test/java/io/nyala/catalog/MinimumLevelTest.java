package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.StateArchive;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MinimumLevelTest {
    @TempDir
    Path directory;

    @Test
    void leaderRaisesTheLevelBeforeItServesAndWritesASnapshot() throws IOException {
        MetadataEditor editor = new MetadataEditor(MetadataState.INITIAL);
        MetadataState.createBootstrapChanges("admin", null, FeatureLevel.UNRECORDED)
                .forEach(editor::applyChange);
        assertThat(editor.getState().getFeatureLevel()).isEqualTo(FeatureLevel.UNRECORDED);
        Path backup = directory.resolve("backup");
        StateArchive.writeArchive(backup, editor.finish().state());

        try (TestCluster cluster = new TestCluster(directory, 1)) {
            FileTrees.deleteTree(cluster.getCatalogDirectory(0));
            CatalogServer.restoreStorage(cluster.getCatalogDirectory(0), backup);
            cluster.startCatalog(0);

            cluster.startWorker(0);
            TestCluster.waitUntil(() -> cluster.getWorker(0).getSnapshot().getVersion() > 0);
            assertThat(cluster.getWorker(0).getSnapshot().getFeatureLevel())
                    .isGreaterThanOrEqualTo(FeatureLevel.MINIMUM);

            cluster.stopAll();
            assertThat(cluster.getCatalogDirectory(0)).isDirectoryRecursivelyContaining("glob:**/snapshot.*");
        }
    }
}
