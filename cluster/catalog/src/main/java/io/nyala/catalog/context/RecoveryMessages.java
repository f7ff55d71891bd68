package io.nyala.catalog.context;

import io.nyala.metadata.fence.OverrideQuorum;
import io.nyala.metadata.proto.RecoveryStatus;
import java.util.List;
import java.util.StringJoiner;

/** The explanations of a waiting catalog replica, for errors, logs and /health. */
public final class RecoveryMessages {
    private RecoveryMessages() {}

    public static RecoveryStatus createStatus(List<String> awaitedNames, List<String> forkedNames) {
        StringJoiner reason = new StringJoiner(", and ", "", " (see \"nyala recover\")").setEmptyValue("");
        if (!awaitedNames.isEmpty()) {
            reason.add("it waits for %s, which may hold commits that no running node has"
                    .formatted(String.join(", ", awaitedNames)));
        }
        if (!forkedNames.isEmpty()) {
            reason.add(
                    "the metadata of %s contradicts that of the other nodes".formatted(String.join(", ", forkedNames)));
        }
        return RecoveryStatus.newBuilder()
                .addAllAwaitedNames(awaitedNames)
                .addAllForkedNames(forkedNames)
                .setReason(reason.toString())
                .build();
    }

    public static String describeBlockedCommit(
            List<String> witnessNames, List<String> awaitedNames, boolean mayOverride) {
        return "the catalog cannot reach a majority of the witnesses %s, and waits for %s; a write requires that majority. %s"
                .formatted(witnessNames, String.join(", ", awaitedNames), describeRemedy(awaitedNames, mayOverride));
    }

    /** Returns the status of a serving leader that waits for at least one witness. */
    public static RecoveryStatus createWitnessStatus(List<String> awaitedNames, boolean mayOverride) {
        return RecoveryStatus.newBuilder()
                .addAllAwaitedNames(awaitedNames)
                .setReason("sync writes wait for the witnesses %s. %s"
                        .formatted(String.join(", ", awaitedNames), describeRemedy(awaitedNames, mayOverride)))
                .build();
    }

    private static String describeRemedy(List<String> awaitedNames, boolean mayOverride) {
        return mayOverride
                ? "Start them, or power them off and run \"nyala recover --powered-off %s\""
                        .formatted(String.join(",", awaitedNames))
                : "Start them, or power them off and start workers under their names with empty data directories";
    }

    public static String describeRefusedOverride(
            List<String> holderNames, OverrideQuorum quorum, int runningReplicaCount, long runningWorkerCount) {
        return ("a later recovery could miss the replacement of the witnesses. It needs %d of the catalog replicas and %d of the workers %s, but the running nodes are %d and %d."
                        + " Start lost nodes under their names, with an empty data directory if a disk is lost. A worker may run on any machine")
                .formatted(
                        quorum.replicaCount(),
                        quorum.workerCount(),
                        holderNames,
                        runningReplicaCount,
                        runningWorkerCount);
    }

    public static RecoveryStatus createCatalogForkStatus(long version) {
        return RecoveryStatus.newBuilder()
                .setCatalogForked(true)
                .setReason(
                        ("the metadata has forked: version %d of the catalog has commits that the witnesses' history lacks."
                                        + " To keep the witnesses' history, stop the catalog replicas, move their catalog directories away,"
                                        + " and start them (see Forks in docs/recovery.md)")
                                .formatted(version))
                .build();
    }

    public static RecoveryStatus createMinorityStatus(List<String> silentReplicaNames) {
        return RecoveryStatus.newBuilder()
                .addAllAwaitedNames(silentReplicaNames)
                .setReason(
                        "it needs a majority of its replicas, and waits for " + String.join(", ", silentReplicaNames))
                .build();
    }
}
