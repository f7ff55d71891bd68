package io.nyala.testing.fault.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the catalog objects and the optional fields that earlier releases wrote. */
class ReleasedObjectsTest extends ReleaseFixtureTestBase {
    @ParameterizedTest
    @CsvSource({
        "b926d8f, WORKERS",
        "b926d8f, CATALOG",
        "b926d8f, BACKUP",
        "41c27de, WORKERS",
        "41c27de, CATALOG",
        "41c27de, BACKUP",
        "a268d96, WORKERS",
        "a268d96, CATALOG",
        "a268d96, BACKUP"
    })
    void keepsTheObjectsOfFeatureLevel6(String release, MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("objects/" + release + ".zip"), root);
        deleteOtherMetadata(root, source);
        try (LocalCluster cluster = startOnFreePorts(root);
                Connection connection = cluster.openConnection(0);
                Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(1), "kim", "password of kim")) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(formatRows(kim, "SELECT DISTINCT lane_id FROM shipments"))
                    .isEqualTo("3\n");
            assertThatThrownBy(() -> formatRows(kim, "SELECT code FROM shipments"))
                    .hasFieldOrPropertyWithValue("SQLState", "42501");
            assertThatThrownBy(() -> formatRows(connection, "INSERT INTO shipments VALUES (7, 1)"))
                    .hasFieldOrPropertyWithValue("SQLState", "23505");
            LocalCluster.executeSql(connection, "INSERT INTO shipments VALUES (101, 1, 1, 'code 101')");
            assertThat(formatRows(connection, "SELECT id FROM shipments WHERE code = 'code 101'"))
                    .isEqualTo("101\n");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "41c27de, WORKERS",
        "41c27de, CATALOG",
        "41c27de, BACKUP",
        "a268d96, WORKERS",
        "a268d96, CATALOG",
        "a268d96, BACKUP"
    })
    void keepsDependentDefinitionsAndExternalTables(String release, MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("definitions/" + release + ".zip"), root);
        deleteOtherMetadata(root, source);
        String location = "file://" + root.toRealPath().resolve("import");
        // The archive's dropped table must not expire, and its settings name the directory in which it was written.
        Map<String, String> settings = Map.of(
                "deletion-grace-period",
                "876000h",
                "external-locations",
                location,
                "external-connections-file",
                Files.createFile(root.resolve("connections")).toString());
        try (LocalCluster cluster = startOnFreePorts(root, settings);
                Connection connection = cluster.openConnection(0);
                Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(0), "kim", "password of kim")) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(formatRows(kim, "SELECT id FROM freight.trips ORDER BY 1"))
                    .isEqualTo("6\n9\n");

            LocalCluster.executeSql(connection, "REFRESH MATERIALIZED VIEW freight.totals");
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));

            LocalCluster.executeSql(
                    connection, "ALTER EXTERNAL TABLE readings SET LOCATION '" + location + "/worker-1/readings'");
            assertThat(formatRows(connection, "SELECT sum(sensor) FROM readings"))
                    .isEqualTo("6\n");

            // A backup holds no dropped table.
            if (source != MetadataSource.BACKUP) {
                LocalCluster.executeSql(connection, "UNDROP TABLE dropped");
                assertThat(formatRows(kim, "SELECT id FROM dropped ORDER BY 1")).isEqualTo("2\n4\n");
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKERS", "CATALOG", "BACKUP"})
    void keepsTheAttributesOfRolesAndTables(MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("attributes/a268d96.zip"), root);
        deleteOtherMetadata(root, source);
        // The archive's undo log must not expire.
        try (LocalCluster cluster = startOnFreePorts(root, Map.of("deletion-grace-period", "876000h"));
                Connection connection = cluster.openConnection(0);
                Connection lee = DriverManager.getConnection(cluster.getJdbcUrl(1), "lee", "password of lee")) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(formatRows(lee, "SHOW use_indexes")).isEqualTo("off\n");
            LocalCluster.executeSql(lee, "GRANT managers TO trainee");

            LocalCluster.executeSql(connection, "ALTER TABLE readings IMPORT NEW FILES FROM 'readings'");
            assertThat(formatRows(connection, "SELECT count(*) FROM readings")).isEqualTo("3\n");

            // A backup holds no earlier version.
            if (source != MetadataSource.BACKUP) {
                String version = formatRows(connection, "TABLE versions");
                assertThat(formatRows(connection, "SELECT total FROM totals FOR SYSTEM_VERSION AS OF " + version))
                        .isEqualTo("110\n");
            }
        }
    }
}
