package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ReplicaHealthTest {
    @Test
    void aReplicaWithAnotherOrderOfAddressesIsUnhealthyAndSaysWhy(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            cluster.stopCatalog(2);
            cluster.startCatalog(2, cluster.getCatalogAddresses().reversed());

            for (int index : List.of(0, 2)) {
                TestCluster.waitUntil(
                        () -> cluster.getCatalog(index).listAlerts().toString().contains("same order"));
            }
            assertThat(cluster.getCatalog(2).isFollowing()).isFalse();

            cluster.stopCatalog(2);
            cluster.startCatalog(2);
            TestCluster.waitUntil(() -> cluster.getCatalog(2).isFollowing()
                    && cluster.getCatalog(0).listAlerts().isEmpty());
        }
    }

    @Test
    void aReplicaWithAnotherNumberOfAddressesSaysSo(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            TestCluster.waitUntil(() -> cluster.getCatalog(0).isFollowing());
            for (int index = 0; index < 3; index++) {
                cluster.stopCatalog(index);
            }

            cluster.startCatalog(0, cluster.getCatalogAddresses().subList(0, 1));
            assertThat(cluster.getCatalog(0).listAlerts())
                    .anyMatch(alert -> alert.startsWith("the number of catalog-addresses is 1, but was 3"));

            cluster.stopCatalog(0);
            for (int index = 0; index < 3; index++) {
                cluster.startCatalog(index);
            }
            TestCluster.waitUntil(() -> cluster.getCatalog(0).isFollowing()
                    && cluster.getCatalog(0).listAlerts().isEmpty());
        }
    }
}
