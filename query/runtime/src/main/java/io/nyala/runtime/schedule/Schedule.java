package io.nyala.runtime.schedule;

import io.nyala.metadata.file.ScanFile;
import io.nyala.worker.exchange.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where each fragment of one attempt runs.
 *
 * @param participants the coordinator, then every other worker with a fragment
 * @param nodesByFragmentId the workers of each fragment; their order assigns hash partitions
 * @param consumerIds for each fragment but the root, the fragment that reads its output
 * @param replicatedFiles for each replicated scan, its files with the workers that may supply them
 * @param replaceableFragmentIds the fragments whose output on one node may be replaced by backup scans of its files
 * @param routeTables by the id of each fragment whose output is routed by file bounds
 */
public record Schedule(
        List<Participant> participants,
        List<List<Participant>> nodesByFragmentId,
        Map<Integer, Integer> consumerIds,
        Map<Integer, List<ReplicatedFile>> replicatedFiles,
        Set<Integer> replaceableFragmentIds,
        Map<Integer, RouteTable> routeTables) {
    /** @param workerNames in the order of preference; empty for an external file */
    public record ReplicatedFile(ScanFile file, List<String> workerNames) {}

    /** The messages of one participant, and the set-up of its fragments. */
    private static final double PARTICIPANT_NANOS = 1e6;

    /** Returns the estimated processor time of the attempt, summed over its workers. */
    public double estimateCostNanos() {
        return participants.stream()
                .mapToDouble(node -> PARTICIPANT_NANOS + node.getCpuNanos() + node.receivingNanos * node.processorCount)
                .sum();
    }

    /** Returns the receivers of a fragment's output; none for the root, or if it has a route table. */
    public List<Endpoint> getReceivers(int fragmentId) {
        Integer consumerId = consumerIds.get(fragmentId);
        return consumerId == null || routeTables.containsKey(fragmentId)
                ? List.of()
                : nodesByFragmentId.get(consumerId).stream()
                        .map(node -> Endpoint.of(node.worker))
                        .toList();
    }

    /** Whether the attempt sends a fragment to workerName, or may fetch a file from it. */
    public boolean dependsOnWorker(String workerName) {
        return participants.stream()
                        .anyMatch(participant -> participant.worker.name().equals(workerName))
                || replicatedFiles.values().stream()
                        .flatMap(List::stream)
                        .anyMatch(file -> file.workerNames().indexOf(workerName) == 0);
    }
}
