package io.nyala.storage.compaction;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import java.util.stream.Stream;

/** How many workers' clocks must agree before data is dropped for its age, so that a clock that is ahead drops nothing. */
public final class ClockQuorum {
    private static final int MAX_CLOCK_COUNT = 3;

    private ClockQuorum() {}

    /** The witnesses count too, since the view lacks the workers that have not started since the health service did. */
    public static int countRequiredClocks(MetadataSnapshot snapshot, MembershipView view) {
        return (int) Stream.concat(
                        snapshot.getWitnessNames().stream(),
                        view.getWorkers().stream().map(WorkerInfo::name))
                .filter(name -> snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED)
                .distinct()
                .limit(MAX_CLOCK_COUNT)
                .count();
    }
}
