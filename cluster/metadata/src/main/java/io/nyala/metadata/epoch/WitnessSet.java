package io.nyala.metadata.epoch;

import java.util.List;

/**
 * The workers that the visibility fence polls.
 *
 * @param sinceVersion the version that named this set
 * @param previousNames the former set until a majority of it is known to have applied sinceVersion, and then empty
 */
public record WitnessSet(List<String> names, long sinceVersion, List<String> previousNames) {
    public static final WitnessSet NONE = new WitnessSet(List.of(), 0, List.of());

    /** Whether commits may still wait for the worker, as a member of this set or of the previous one. */
    public boolean includesWorker(String workerName) {
        return names.contains(workerName) || previousNames.contains(workerName);
    }

    public static int getMajority(List<String> witnessNames) {
        return witnessNames.size() / 2 + 1;
    }

    /** Returns the least number of witnesses that intersects every majority. */
    public static int getReadQuorum(List<String> witnessNames) {
        return witnessNames.size() - getMajority(witnessNames) + 1;
    }
}
