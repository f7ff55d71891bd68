package io.nyala.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.CatalogServer;
import io.nyala.common.FileTrees;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogNodeTest {
    private static final String CATALOG_PATH = "state/replica/" + CatalogServer.DIRECTORY_NAME;

    @Test
    void bootstrapInAFileFromBeforeTheBootIsIgnored(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("catalog.conf"), "bootstrap = true\n");
        assertThat(isBootstrapPermitted(file, Map.of())).isTrue();
        assertThat(isBootstrapPermitted(file, Map.of("bootstrap", "false"))).isFalse();

        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        assertThat(isBootstrapPermitted(file, Map.of())).isFalse();
        assertThat(isBootstrapPermitted(file, Map.of("bootstrap", "true"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "etc", "run"})
    void oneSurvivingRecordConsumesThePasswordFileUntilItIsWrittenAgain(String survivingName, @TempDir Path root)
            throws IOException {
        BootstrapRecord record = createRecord(root);
        assertThat(record.isPermitUsed()).isFalse();
        CatalogServer.bootstrapStorage(root.resolve(CATALOG_PATH), "admin", "verifier");
        assertThat(record.isPermitUsed())
                .as("after a crash before the cluster has started")
                .isFalse();
        record.recordPermit();

        FileTrees.deleteTree(root.resolve(CATALOG_PATH));
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("first-start-"))
                    .toList()) {
                if (!file.startsWith(root.resolve(survivingName))) {
                    Files.delete(file);
                }
            }
        }
        assertThat(record.isPermitUsed()).isTrue();

        Files.setLastModifiedTime(root.resolve("etc/password"), FileTime.fromMillis(1000));
        assertThat(record.isPermitUsed()).isFalse();
    }

    @Test
    void usedSeedIsRefusedAndThatOfALaterRestoreIsNot(@TempDir Path root) throws IOException {
        BootstrapRecord record = createRecord(root);
        CatalogServer.bootstrapStorage(root.resolve(CATALOG_PATH), "admin", "first verifier");
        record.recordPermit();
        assertThat(record.isPermitUsed()).isTrue();

        FileTrees.deleteTree(root.resolve(CATALOG_PATH));
        CatalogServer.bootstrapStorage(root.resolve(CATALOG_PATH), "admin", "second verifier");
        assertThat(record.isPermitUsed()).isFalse();
    }

    private static BootstrapRecord createRecord(Path root) throws IOException {
        return new BootstrapRecord(
                Files.createDirectories(root.resolve("state/replica")),
                Files.writeString(Files.createDirectory(root.resolve("etc")).resolve("password"), "secret"),
                Files.createDirectory(root.resolve("run")).toString());
    }

    private static boolean isBootstrapPermitted(Path file, Map<String, String> flags) throws IOException {
        return CatalogNode.isBootstrapPermitted(Settings.load(NodeRole.CATALOG, file, flags));
    }
}
