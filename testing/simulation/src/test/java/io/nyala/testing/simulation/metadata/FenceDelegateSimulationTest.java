package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UInt64Value;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class FenceDelegateSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("nyala.simulation.seeds", 8);
    private static final int WORKER_COUNT = 36;
    private static final int READS_PER_SECOND = 1500;
    private static final Duration READ_DURATION = Duration.ofSeconds(4);
    private static final Duration FAULT_DURATION = Duration.ofSeconds(20);

    @Test
    void witnessesReceiveFewPollsAtHighRate() {
        MetadataCluster cluster = new MetadataCluster(1, WORKER_COUNT, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        runReads(cluster, workload);

        assertThat(workload.readCount).isEqualTo(READS_PER_SECOND * READ_DURATION.toSeconds());
        assertThat(workload.failedReadCount).isZero();
        assertFewPolls(cluster, workload);
    }

    private static void assertFewPolls(MetadataCluster cluster, FenceWorkload workload) {
        int pollBytes = RpcTransport.FRAME_HEADER_BYTES
                + UInt64Value.of(cluster.getService("worker-0").getSnapshot().getVersion())
                        .getSerializedSize();
        assertThat(cluster.getService("worker-0").getSnapshot().getWitnessNames())
                .allSatisfy(name -> assertThat(
                                cluster.network.getProcess(name).getReceivedBytes(MetadataMessages.POLL_WITNESS))
                        .isLessThan(workload.readCount / 4L * pollBytes));
    }

    /** In simulated time, with a mean round trip of about 2 ms. */
    @Test
    void delegatedReadsOnFourProcessorsTakeUnder10MillisAndBoundThePolls() {
        MetadataCluster cluster = new MetadataCluster(1, 3, WORKER_COUNT, FenceRule.ALL, 4);
        FenceWorkload workload = new FenceWorkload(cluster);
        scheduleReads(cluster, workload, 4 * READS_PER_SECOND, READ_DURATION);
        cluster.simulator.runFor(Duration.ofSeconds(1));
        LongSummaryStatistics latencies = new LongSummaryStatistics();
        for (int index = 0; index < 400; index++) {
            long startNanos = cluster.simulator.getNanos();
            cluster.getService(cluster.simulator.chooseElement(cluster.getWorkerNames()))
                    .getFencedSnapshot(0, false)
                    .thenRun(() -> latencies.accept(cluster.simulator.getNanos() - startNanos));
            cluster.simulator.runFor(Duration.ofMillis(7));
        }
        cluster.simulator.runFor(Duration.ofSeconds(1));

        assertThat(sumDelegatedBytes(cluster)).isPositive();
        assertThat(latencies.getCount()).isEqualTo(400);
        assertThat(latencies.getAverage()).isLessThan(10e6);
        assertFewPolls(cluster, workload);
    }

    @Test
    void delegationEndsWithTheHighRate() {
        MetadataCluster cluster = new MetadataCluster(1, WORKER_COUNT, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        runReads(cluster, workload);
        cluster.simulator.runFor(Duration.ofSeconds(2));
        // Two reads each, since a delegate that chooses itself polls the witnesses.
        for (int index = 0; index < 2; index++) {
            cluster.getWorkerNames().forEach(workload::startRead);
            cluster.simulator.runFor(Duration.ofSeconds(1));
        }
        long delegatedBytes = sumDelegatedBytes(cluster);
        scheduleReads(cluster, workload, 200, READ_DURATION);
        cluster.simulator.runFor(READ_DURATION);

        assertThat(sumDelegatedBytes(cluster)).isPositive().isEqualTo(delegatedBytes);
    }

    @Test
    void readsSeeCommitsThatReachedOnlyTheWitnesses() {
        MetadataCluster cluster = new MetadataCluster(1, WORKER_COUNT, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        List<String> witnessNames = cluster.getService("worker-0").getSnapshot().getWitnessNames();
        cluster.network.addPartition((sender, receiver) -> cluster.catalog.names.contains(sender)
                && cluster.getWorkerNames().contains(receiver)
                && !witnessNames.contains(receiver));
        for (int index = 0; index < 40; index++) {
            cluster.simulator.schedule(
                    cluster.simulator.chooseDuration(READ_DURATION),
                    () -> workload.startWrite(witnessNames.getFirst(), true));
        }
        runReads(cluster, workload);

        assertThat(workload.getAcknowledgedCount()).isEqualTo(40);
        assertThat(workload.getViolations()).isEmpty();
        assertThat(workload.failedReadCount).isZero();
    }

    @Test
    void readsPollTheWitnessesIfAllDelegatesAreFrozen() {
        MetadataCluster cluster = new MetadataCluster(1, WORKER_COUNT, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        List<String> witnessNames = cluster.getService("worker-0").getSnapshot().getWitnessNames();
        runReads(cluster, new FenceWorkload(cluster));
        cluster.getWorkerNames().stream()
                .filter(name -> !witnessNames.contains(name))
                .forEach(name -> cluster.network.getProcess(name).pauseProcess());
        for (int index = 0; index < 10; index++) {
            workload.startRead(witnessNames.getFirst());
        }
        cluster.simulator.runFor(Duration.ofMillis(100));
        assertThat(workload.readCount).isZero();
        cluster.simulator.runFor(Duration.ofMillis(150));

        assertThat(workload.readCount).isEqualTo(10);
        assertThat(workload.failedReadCount).isZero();
    }

    @Test
    void promisesHoldUnderRandomFaults() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            MetadataCluster cluster = new MetadataCluster(seed, WORKER_COUNT, FenceRule.ALL);
            FenceWorkload workload = new FenceWorkload(cluster);
            scheduleReads(cluster, workload, READS_PER_SECOND / 2, FAULT_DURATION);
            new FenceScenario(cluster, workload).runFaults(FAULT_DURATION);

            assertThat(workload.getViolations()).as("seed %d", seed).isEmpty();
            assertThat(workload.countPendingRequests())
                    .as("pending requests with seed %d", seed)
                    .isZero();
        }
    }

    private static long sumDelegatedBytes(MetadataCluster cluster) {
        return cluster.getWorkerNames().stream()
                .mapToLong(name -> cluster.network.getProcess(name).getReceivedBytes(MetadataMessages.POLL_DELEGATE))
                .sum();
    }

    private static void runReads(MetadataCluster cluster, FenceWorkload workload) {
        scheduleReads(cluster, workload, READS_PER_SECOND, READ_DURATION);
        cluster.simulator.runFor(READ_DURATION.plusSeconds(1));
    }

    private static void scheduleReads(
            MetadataCluster cluster, FenceWorkload workload, int readsPerSecond, Duration duration) {
        for (long index = 0; index < readsPerSecond * duration.toSeconds(); index++) {
            String name = cluster.simulator.chooseElement(cluster.getWorkerNames());
            cluster.simulator.schedule(cluster.simulator.chooseDuration(duration), () -> {
                if (cluster.network.getProcess(name).isRunning()) {
                    workload.startRead(name);
                }
            });
        }
    }
}
