package io.nyala.catalog.recovery;

import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.RecoveryRule;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The witnesses' part of the RecoveryRule before an election, when the log is not applied yet. It keeps a majority from
 * electing a leader that would overwrite the only intact log; the elected leader applies the rule again, exactly.
 */
public record ElectionEvidence(WitnessSet witnesses, Map<String, WorkerReport> reports, Set<String> abandonedNames) {
    public static final ElectionEvidence NONE = new ElectionEvidence(WitnessSet.NONE, Map.of(), Set.of());

    /** Takes the witness set of the most advanced state, be it the replica's or a worker's. */
    public static ElectionEvidence collect(
            MetadataState state, Map<String, WorkerReport> reports, Set<String> abandonedNames) {
        List<String> witnessNames = reports.values().stream()
                .filter(report -> Histories.ORDER.compare(report.getApplied(), state.getPosition()) > 0)
                .max(Comparator.comparing(WorkerReport::getApplied, Histories.ORDER))
                .<List<String>>map(WorkerReport::getWitnessNamesList)
                .orElse(state.getWitnessNames());
        return new ElectionEvidence(new WitnessSet(witnessNames, 0, List.of()), reports, abandonedNames);
    }

    public List<String> findAwaitedNodes(Map<String, RecoveryState> replicaStates) {
        Map<String, RecoveryState> countedReplicas = new LinkedHashMap<>(replicaStates);
        countedReplicas.replaceAll((name, state) -> abandonedNames.contains(name) ? RecoveryState.EMPTY : state);
        return RecoveryRule.findAwaitedNodes(countedReplicas, witnesses, name -> {
            WorkerReport report = reports.get(name);
            if (report == null) {
                return abandonedNames.contains(name) ? RecoveryState.EMPTY : RecoveryState.SILENT;
            }
            return RecoveryState.fromAnswer(report.getCaughtUp(), report.getEmptyDisk());
        });
    }
}
