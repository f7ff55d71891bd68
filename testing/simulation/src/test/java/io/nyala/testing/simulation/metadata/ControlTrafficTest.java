package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.fence.FenceRule;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The bytes of heartbeats, load digests, reports, fence polls, commits and deltas, with frame headers. */
class ControlTrafficTest {
    private static final int WORKER_COUNT = 1000;
    private static final int READS_PER_SECOND = 240;
    private static final int COMMITS_PER_SECOND = 5;
    private static final int SECOND_COUNT = 10;

    private record Traffic(long sentBytes, long receivedBytes) {}

    private final MetadataCluster cluster = new MetadataCluster(1, WORKER_COUNT, FenceRule.ALL);
    private final FenceWorkload workload = new FenceWorkload(cluster);
    private final Map<String, Traffic> initialTraffic = new HashMap<>();

    @Test
    void controlTrafficOfThousandWorkersIsBounded() {
        List<String> witnessNames = cluster.getService("worker-0").getSnapshot().getWitnessNames();
        List<String> otherNames = cluster.getWorkerNames().stream()
                .filter(name -> !witnessNames.contains(name))
                .toList();
        List<String> leaderNames = List.of(cluster.catalog.findLeaderName().orElseThrow());
        List<String> healthNames = List.of(MembershipCluster.HEALTH);
        cluster.getWorkerNames()
                .forEach(name -> cluster.membership
                        .getClient(name)
                        .setLoadSupplier(() -> cluster.simulator.getRandom().nextInt(200)));
        cluster.simulator.runFor(Duration.ofSeconds(2));
        List.of(witnessNames, otherNames, leaderNames, healthNames)
                .forEach(names -> names.forEach(name -> initialTraffic.put(name, readTraffic(name))));

        runClients();

        assertThat(workload.failedReadCount).isZero();
        assertThat(workload.getViolations()).isEmpty();
        assertThat(reportTraffic("a worker", otherNames)).isLessThan(3 << 10);
        assertThat(reportTraffic("a witness", witnessNames)).isLessThan(32 << 10);
        assertThat(reportTraffic("the catalog leader", leaderNames)).isLessThan(1 << 20);
        assertThat(reportTraffic("the health service", healthNames)).isLessThan(2 << 20);
    }

    private void runClients() {
        for (int index = 0; index < SECOND_COUNT * READS_PER_SECOND; index++) {
            workload.startRead(cluster.simulator.chooseElement(cluster.getWorkerNames()));
            if (index % (READS_PER_SECOND / COMMITS_PER_SECOND) == 0) {
                workload.startWrite(cluster.simulator.chooseElement(cluster.getWorkerNames()), true);
            }
            cluster.simulator.runFor(Duration.ofSeconds(1).dividedBy(READS_PER_SECOND));
        }
    }

    private Traffic readTraffic(String name) {
        SimulatedTransport process = cluster.network.getProcess(name);
        return new Traffic(process.getSentBytes(), process.getReceivedBytes());
    }

    /** Prints the mean rates of the named nodes, and returns their sum in bytes per second. */
    private long reportTraffic(String description, List<String> names) {
        long sentBytes = 0;
        long receivedBytes = 0;
        for (String name : names) {
            sentBytes +=
                    readTraffic(name).sentBytes() - initialTraffic.get(name).sentBytes();
            receivedBytes +=
                    readTraffic(name).receivedBytes() - initialTraffic.get(name).receivedBytes();
        }
        long nodeSeconds = (long) SECOND_COUNT * names.size();
        System.out.printf(
                "Among %d workers, %s sends %d B/s and receives %d B/s%n",
                WORKER_COUNT, description, sentBytes / nodeSeconds, receivedBytes / nodeSeconds);
        return (sentBytes + receivedBytes) / nodeSeconds;
    }
}
