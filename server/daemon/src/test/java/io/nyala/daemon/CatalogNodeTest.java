package io.nyala.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogNodeTest {
    @Test
    void bootstrapInAFileFromBeforeTheBootIsIgnored(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("catalog.conf"), "bootstrap = true\n");
        assertThat(isBootstrapPermitted(file, Map.of())).isTrue();
        assertThat(isBootstrapPermitted(file, Map.of("bootstrap", "false"))).isFalse();

        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        assertThat(isBootstrapPermitted(file, Map.of())).isFalse();
        assertThat(isBootstrapPermitted(file, Map.of("bootstrap", "true"))).isTrue();
    }

    private static boolean isBootstrapPermitted(Path file, Map<String, String> flags) throws IOException {
        return CatalogNode.isBootstrapPermitted(Settings.load(NodeRole.CATALOG, file, flags));
    }
}
