package io.nyala.testing.fault.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.CatalogServer;
import io.nyala.cli.backup.BackupReader;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.FileTrees;
import io.nyala.common.PortReservation;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;

/** Extracts and starts the archives that src/test/shell/create-release-fixture writes. */
@Timeout(240)
abstract class ReleaseFixtureTestBase {
    static final Path RELEASES = Path.of("src/test/resources/releases");
    private static final String QUERY_PREFIX = "query: ";
    static final int WORKER_COUNT = 3;
    static final long HEAP_BYTES = 512 << 20;

    /** Nodes replace metadata that they cannot read by another node's copy, so each copy is also opened alone. */
    enum MetadataSource {
        ALL_NODES,
        WORKERS,
        CATALOG,
        BACKUP,
        /** The backup, restored after the upgraded cluster has served. */
        BACKUP_AFTER_UPGRADE
    }

    /** Each query in answers is followed by its rows. */
    static void checkAnswers(Connection connection, String answers) throws SQLException {
        List<String> sections =
                Arrays.stream(answers.split("(?m)^" + QUERY_PREFIX)).skip(1).toList();
        assertThat(sections).isNotEmpty();
        for (String section : sections) {
            String[] queryAndRows = section.split("\n", 2);
            assertThat(formatRows(connection, queryAndRows[0]))
                    .as(queryAndRows[0])
                    .isEqualTo(queryAndRows[1]);
        }
    }

    static String formatRows(Connection connection, String query) throws SQLException {
        return LocalCluster.executeSql(connection, query).stream()
                .map(row -> row.stream().map(Objects::toString).collect(Collectors.joining("|", "", "\n")))
                .collect(Collectors.joining());
    }

    static void extractArchive(Path archive, Path root) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath(""))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, root.resolve(entry.toString()));
            }
        }
    }

    static void deleteOtherMetadata(Path root, MetadataSource source) throws IOException {
        Path catalogDirectory = root.resolve("data/catalog-1").resolve(CatalogServer.DIRECTORY_NAME);
        if (source == MetadataSource.WORKERS || source == MetadataSource.BACKUP) {
            FileTrees.deleteTree(catalogDirectory);
        }
        if (source == MetadataSource.CATALOG || source == MetadataSource.BACKUP) {
            for (int number = 1; number <= WORKER_COUNT; number++) {
                FileTrees.deleteTree(root.resolve("data/worker-" + number + "/metadata"));
            }
        }
        if (source == MetadataSource.BACKUP) {
            BackupReader.openBackup(root.resolve("catalog.backup"), null).seedCatalog(catalogDirectory.getParent());
        }
    }

    static LocalCluster startOnFreePorts(Path root) throws IOException {
        return startOnFreePorts(root, Map.of());
    }

    static LocalCluster startOnFreePorts(Path root, Map<String, String> settings) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        ClusterSpec spec = directory.readSpec();
        PortReservation ports = Ports.reserveNodePorts(spec.nodes().size());
        int portOffset = ports.getBasePort() - spec.nodes().getFirst().firstPort();
        List<NodeSpec> nodes = spec.nodes().stream()
                .map(node -> new NodeSpec(node.name(), node.role(), node.firstPort() + portOffset, node.rack()))
                .toList();
        directory.writeSpec(
                new ClusterSpec(spec.formatVersion(), nodes, spec.heapBytes(), spec.settings(), spec.bootstrapped()));
        return LocalCluster.start(root, ports, WORKER_COUNT, 1, HEAP_BYTES, settings);
    }
}
