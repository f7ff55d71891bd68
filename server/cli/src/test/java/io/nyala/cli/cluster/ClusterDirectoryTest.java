package io.nyala.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    /** A new modification time of admin-password permits one more first start of the catalog. */
    @Test
    void passwordFileIsTouchedOnlyWithoutASpecAndNodeDirectories(@TempDir Path root) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        ClusterSpec spec = new ClusterSpec(ClusterSpec.FORMAT_VERSION, List.of(), 0, Map.of(), false);
        Path specFile = root.resolve("cluster.json");
        Path passwordFile = root.resolve("admin-password");
        FileTime recordedTime = FileTime.fromMillis(0);
        directory.writeSpec(spec);
        String password = directory.readAdminPassword();
        Files.setLastModifiedTime(passwordFile, recordedTime);

        directory.writeSpec(spec);
        assertThat(Files.getLastModifiedTime(passwordFile)).isEqualTo(recordedTime);

        Files.delete(specFile);
        Files.createDirectories(root.resolve("data/worker-1"));
        directory.writeSpec(spec);
        assertThat(Files.getLastModifiedTime(passwordFile)).isEqualTo(recordedTime);

        Files.delete(specFile);
        FileTrees.deleteTree(root.resolve("data"));
        directory.writeSpec(spec);
        assertThat(Files.getLastModifiedTime(passwordFile)).isGreaterThan(recordedTime);
        assertThat(directory.readAdminPassword()).isEqualTo(password);
    }
}
