package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Connections that have not logged in hold little memory. */
@Timeout(120)
class PendingLoginTest {
    private static final int CONNECTION_COUNT = 1500;
    private static final int PARAMETER_COUNT = 2400;

    @Test
    void workerWithASmallHeapHoldsManyLoginsWithManyParameters(@TempDir Path directory) throws Exception {
        List<Object> fields = new ArrayList<>(List.of(3 << 16, "user", "absent"));
        for (int index = 0; index < PARAMETER_COUNT; index++) {
            fields.addAll(List.of(Character.toString('0' + index / 70) + Character.toString('0' + index % 70), ""));
        }
        fields.add("");
        byte[] startup = WireClient.encodeStartup(fields.toArray());
        List<WireClient> clients = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(directory, 1, 1, 256 << 20, Map.of())) {
            while (clients.size() < CONNECTION_COUNT) {
                clients.add(new WireClient(URI.create(cluster.getSqlUrl(0))));
                clients.getLast().sendBytes(startup);
                assertThat(clients.getLast().readMessage().type()).isEqualTo('R');
            }
            assertThat(cluster.executeSql(0, "SELECT 1")).containsExactly(List.of("1"));
            assertThat(cluster.readLog("worker-1")).doesNotContain("OutOfMemoryError");

            clients.getLast().sendBytes(new byte[] {'d'}, WireClient.encodeFields(60_000));
            assertThat(clients.getLast().readMessage().type())
                    .as("the answer to the header of CopyData")
                    .isEqualTo('E');
        } finally {
            for (WireClient client : clients) {
                client.close();
            }
        }
    }
}
