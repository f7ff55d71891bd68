package io.nyala.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.health.WorkerInfo;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.ReplicaReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReplicaReportsTest {
    private static final int SUSPECT_COUNT = 2 * ReportPublisher.MAX_MESSAGE_FILE_COUNT + 1;
    private static final long INTACT_ID = SUSPECT_COUNT;

    @Test
    void aWorkerThatHasLostADiskConfirmsItsOtherReplicas(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "holder", "early", "late")) {
            WorkerInfo holder = workers.getInfo("holder");
            SuspectReplicas suspects = workers.getWorker("holder").suspects();
            startReports(workers, "holder");
            ReplicaReports early = startReports(workers, "early");
            waitUntil(() -> early.isReplicaConfirmed(holder, 0));

            LongStream.range(0, SUSPECT_COUNT).forEach(suspects::addFile);
            waitUntil(() -> listConfirmedIds(early, holder).equals(List.of(INTACT_ID)));
            ReplicaReports late = startReports(workers, "late");
            waitUntil(() -> late.isReplicaConfirmed(holder, INTACT_ID));
            assertThat(listConfirmedIds(late, holder)).containsExactly(INTACT_ID);

            suspects.removeFile(7);
            for (ReplicaReports reports : List.of(early, late)) {
                waitUntil(() -> reports.isReplicaConfirmed(holder, 7));
                assertThat(listConfirmedIds(reports, holder)).containsExactly(7L, INTACT_ID);
            }
        }
    }

    @Test
    void aSubscriberWithoutDeltasIsRefused(@TempDir Path root) {
        try (TestWorkers workers = new TestWorkers(root, "holder", "old")) {
            startReports(workers, "holder");

            assertThatThrownBy(() -> workers.getWorker("old")
                            .services()
                            .sendRequest(
                                    "holder",
                                    ClusterServices.SUBSCRIBE_MESSAGE,
                                    Acknowledgement.getDefaultInstance(),
                                    Acknowledgement.parser(),
                                    Duration.ofMinutes(1))
                            .join())
                    .hasMessageContaining("stop all nodes");
        }
    }

    /** The test's metadata has the current feature level, and the former worker reports as release 0.5 does. */
    @Test
    void aWorkerThatCannotApplyTheMetadataOwnsNoBackgroundWork(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "current", "former", "observer")) {
            workers.getWorker("former").transport().registerHandler(ClusterServices.SUBSCRIBE_MESSAGE, message -> {
                message.getConnection()
                        .send(
                                ClusterServices.REPORT_MESSAGE,
                                ReplicaReport.newBuilder().setIsComplete(true).build());
                message.respond(Acknowledgement.getDefaultInstance());
            });
            startReports(workers, "current");
            ReplicaReports reports = startReports(workers, "observer");
            for (String name : List.of("current", "former")) {
                waitUntil(() -> reports.isReplicaConfirmed(workers.getInfo(name), 0));
            }

            assertThat(reports.getMaintenanceView(workers.getWorker("observer")
                                    .services()
                                    .membership()
                                    .getView())
                            .getAvailableWorkers())
                    .extracting(WorkerInfo::name)
                    .containsExactly("current", "observer");
        }
    }

    private static List<Long> listConfirmedIds(ReplicaReports reports, WorkerInfo holder) {
        return LongStream.rangeClosed(0, INTACT_ID)
                .filter(fileId -> reports.isReplicaConfirmed(holder, fileId))
                .boxed()
                .toList();
    }

    private static ReplicaReports startReports(TestWorkers workers, String name) {
        ReplicaReports reports = new ReplicaReports(
                workers.getWorker(name).services(), workers.getWorker(name).suspects());
        reports.start();
        reports.markDiskChecked();
        return reports;
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
