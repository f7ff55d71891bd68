package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorruptSeedTest {
    @TempDir
    Path root;

    @Test
    void replicaWithAnIntactLogStartsDespiteACorruptSeed() throws IOException, SQLException {
        try (LocalCluster cluster = LocalCluster.start(root, 1, 1)) {
            cluster.executeSql(0, "CREATE TABLE events AS SELECT 1 AS id");
            Path incompleteFile = cluster.getDataDirectory("catalog-1").resolve("catalog/incomplete");
            Await.waitUntil("catalog-1 has recorded that its log is complete", () -> Files.notExists(incompleteFile));
            cluster.killNodes("catalog-1");
            Path seedFile = cluster.getDataDirectory("catalog-1").resolve("catalog/seed");
            byte[] content = Files.readAllBytes(seedFile);
            content[content.length - 1] ^= 1;
            Files.write(seedFile, content);

            assertThatCode(() -> cluster.startNodes("catalog-1"))
                    .as("the start with a corrupt seed")
                    .doesNotThrowAnyException();

            cluster.executeSql(0, "INSERT INTO events VALUES (2)");
            assertThat(cluster.executeSql(0, "SELECT count(*) FROM events")).containsExactly(List.of("2"));
        }
    }
}
