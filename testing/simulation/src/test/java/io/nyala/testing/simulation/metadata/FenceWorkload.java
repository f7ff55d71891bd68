package io.nyala.testing.simulation.metadata;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.testing.simulation.SimulatedTransport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Clients that create schemas and read through the fence on random workers, and the checks of what they observe: an acknowledged
 * commit is seen by every later read, a refused one by none, no commit is applied twice, and no session goes back.
 */
final class FenceWorkload {
    private static final int SESSION_COUNT = 4;

    private final MetadataCluster cluster;
    private final List<Integer> acknowledgedIds = new ArrayList<>();
    private final List<Integer> refusedIds = new ArrayList<>();
    private final long[] sessionVersions = new long[SESSION_COUNT];
    private final List<String> violations = new ArrayList<>();
    private final List<SimulatedTransport> processesOfPendingRequests = new ArrayList<>();
    private int nextSchemaId = MetadataSnapshot.FIRST_OBJECT_ID;
    int readCount;
    int failedReadCount;

    FenceWorkload(MetadataCluster cluster) {
        this.cluster = cluster;
    }

    int getAcknowledgedCount() {
        return acknowledgedIds.size();
    }

    List<String> getViolations() {
        return violations;
    }

    /** Returns the number of unanswered requests whose worker process still runs. */
    long countPendingRequests() {
        return processesOfPendingRequests.stream()
                .filter(process -> !process.isKilled())
                .count();
    }

    void resetSessions() {
        Arrays.fill(sessionVersions, 0);
    }

    CompletableFuture<CommitResult> startWrite(String workerName, boolean sync) {
        int schemaId = nextSchemaId++;
        CompletableFuture<CommitResult> result = cluster.getService(workerName)
                .submitCommit(
                        List.of(new Change.CreateSchema(schemaId, "s" + schemaId, Role.ADMINISTRATOR_ID)),
                        List.of(),
                        sync,
                        MetadataService.TIMEOUT);
        trackRequest(workerName, result);
        result.whenComplete((_, error) -> {
            SqlState state = error == null ? null : NyalaException.from(error).getSqlState();
            if (state == null) {
                acknowledgedIds.add(schemaId);
            } else if (state == SqlState.CANNOT_CONNECT_NOW) {
                refusedIds.add(schemaId);
            } else if (state != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                violations.add("the commit of schema " + schemaId + " failed with " + error);
            }
        });
        return result;
    }

    /** Half of the reads belong to sessions that move between workers, and half have seen nothing before. */
    void startRead(String workerName) {
        int session = cluster.simulator.getRandom().nextInt(2 * SESSION_COUNT);
        long minVersion = session < SESSION_COUNT ? sessionVersions[session] : 0;
        int requiredCount = acknowledgedIds.size();
        CompletableFuture<MetadataSnapshot> result =
                cluster.getService(workerName).getFencedSnapshot(minVersion, false);
        trackRequest(workerName, result);
        result.whenComplete((snapshot, error) -> {
            readCount++;
            if (error != null) {
                failedReadCount++;
                return;
            }
            checkSnapshot(workerName, snapshot, requiredCount, minVersion);
            if (session < SESSION_COUNT) {
                sessionVersions[session] = Math.max(sessionVersions[session], snapshot.getVersion());
            }
        });
    }

    private void checkSnapshot(String workerName, MetadataSnapshot snapshot, int requiredCount, long minVersion) {
        String read = "at " + cluster.simulator.getNanos() / 1_000_000 + " ms " + workerName + " read version "
                + snapshot.getVersion();
        acknowledgedIds.subList(0, requiredCount).stream()
                .filter(id -> snapshot.findSchema(id).isEmpty())
                .findFirst()
                .ifPresent(id -> violations.add(read + " without the acknowledged schema " + id));
        refusedIds.stream()
                .filter(id -> snapshot.findSchema(id).isPresent())
                .findFirst()
                .ifPresent(id -> violations.add(read + " with the refused schema " + id));
        if (snapshot.getVersion() < minVersion) {
            violations.add(read + " in a session that had seen version " + minVersion);
        }
    }

    private void trackRequest(String workerName, CompletableFuture<?> request) {
        SimulatedTransport process = cluster.network.getProcess(workerName);
        processesOfPendingRequests.add(process);
        request.whenComplete((_, _) -> processesOfPendingRequests.remove(process));
    }
}
