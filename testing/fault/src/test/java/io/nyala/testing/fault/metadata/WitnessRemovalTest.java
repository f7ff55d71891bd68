package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.fault.network.LinkProxy.Link;
import io.nyala.testing.fault.network.ProxiedCluster;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Removing a read quorum of witnesses that keeps running behind a partition, on real processes. */
@Timeout(300)
class WitnessRemovalTest {
    private static final String COUNT_TABLES = "SELECT count(*) FROM system.tables";
    private static final List<String> ISOLATED_NAMES = List.of("worker-3", "worker-4", "worker-5");

    @Test
    void syncWritesResumeOnlyAfterTheRemovedWitnessesAreDeclaredPoweredOff(@TempDir Path directory) throws Exception {
        try (ProxiedCluster cluster =
                ProxiedCluster.start(directory, 6, 1, 256L << 20, Map.of("query-history-interval", "2s"))) {
            LocalCluster nodes = cluster.nodes();
            String configFile = directory.resolve("run/worker-1.conf").toString();
            Await.waitUntil(
                    "the workers to isolate are witnesses, and the sixth worker is a standby",
                    () -> nodes.fetchPage("worker-1", "/health")
                                    .contains("\"worker-3\",\"worker-4\",\"worker-5\",\"worker-6\"]")
                            && nodes.readLog("catalog-1").contains("worker-6], with the standbys [worker-"));
            nodes.executeSql(0, "CREATE TABLE events (id integer)");
            cluster.proxy()
                    .blockLinks(Stream.of("worker-1", "worker-2", "worker-6", "catalog-1", LocalCluster.HEALTH)
                            .flatMap(other -> ISOLATED_NAMES.stream()
                                    .flatMap(name -> Stream.of(new Link(name, other), new Link(other, name))))
                            .toList());
            Await.waitUntil(
                    "the isolated workers are suspect",
                    () -> nodes.executeSql(0, "SELECT name FROM system.nodes WHERE state <> 'alive'")
                                    .size()
                            == 3);
            for (String name : ISOLATED_NAMES) {
                assertThat(runCommand("node", "remove", "--url", nodes.getSqlUrl(0), name))
                        .isZero();
            }
            // Until then the catalog logs a commit, whose outcome stays unknown, instead of refusing it.
            Await.waitUntil(
                    "the catalog names the awaited witnesses",
                    () -> nodes.fetchPage("worker-1", "/health")
                            .contains("\"waiting_for\":[\"worker-3\",\"worker-4\",\"worker-5\"]"));

            assertThatThrownBy(() -> nodes.executeSql(0, "DROP TABLE events"))
                    .hasMessageContaining("nyala recover --powered-off worker-3,worker-4,worker-5");
            assertThat(nodes.executeSql(3, COUNT_TABLES))
                    .isEqualTo(nodes.executeSql(0, COUNT_TABLES))
                    .containsExactly(List.of("1"));

            nodes.killNodes(ISOLATED_NAMES.toArray(String[]::new));
            assertThat(runCommand("recover", "--config", configFile)).isOne();
            assertThat(runCommand("recover", "--config", configFile, "--powered-off", "worker-3,worker-4"))
                    .isOne();
            assertThat(runCommand("recover", "--config", configFile, "--powered-off", String.join(",", ISOLATED_NAMES)))
                    .isZero();
            nodes.executeSql(0, "DROP TABLE events");
            assertThat(nodes.executeSql(1, COUNT_TABLES)).containsExactly(List.of("0"));
            Await.waitUntil(
                    "the audit log has the removals",
                    () -> nodes.executeSql(
                                    0,
                                    "SELECT count(*) FROM system.audit_log WHERE event = 'change' AND text LIKE 'CALL%'")
                            .equals(List.of(List.of("3"))));
        }
    }

    private static int runCommand(String... arguments) {
        return NyalaCommand.createCommandLine().execute(arguments);
    }
}
