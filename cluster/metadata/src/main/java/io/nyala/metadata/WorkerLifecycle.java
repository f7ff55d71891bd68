package io.nyala.metadata;

import io.nyala.metadata.format.Tagged;
import java.util.List;
import java.util.function.Function;

/** The operator's intent for a worker, independent of its liveness. */
public enum WorkerLifecycle implements Tagged {
    ACTIVE(0),
    /** Receives no new files, and hands over its files and its witness role. */
    DRAINING(1),
    /** Retired permanently: its disk must never serve again. */
    REMOVED(2);

    private static final int MIN_REMAINING_HOLDER_COUNT = 2;

    private final int tag;

    WorkerLifecycle(int tag) {
        this.tag = tag;
    }

    /** Returns holderNames without the removed workers, or unchanged if fewer than MIN_REMAINING_HOLDER_COUNT would remain. */
    public static List<String> omitRemovedHolders(
            List<String> holderNames, Function<String, WorkerLifecycle> lifecycleFinder) {
        List<String> remainingNames = holderNames.stream()
                .filter(name -> lifecycleFinder.apply(name) != REMOVED)
                .toList();
        return remainingNames.size() < MIN_REMAINING_HOLDER_COUNT ? holderNames : remainingNames;
    }

    @Override
    public int getTag() {
        return tag;
    }
}
