package io.nyala.storage.repair;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which holders of a file keep it: the active workers that have not been absent for the repair delay. Not thread-safe. */
final class AbsenceTracker {
    private final long repairDelayNanos;
    private final Map<String, Long> absenceStartNanos = new HashMap<>();

    AbsenceTracker(Duration repairDelay) {
        repairDelayNanos = repairDelay.toNanos();
    }

    /** Call once per round, ahead of listKeptWorkers. */
    void forgetPresentWorkers(MembershipView view) {
        absenceStartNanos.keySet().removeIf(name -> !isAbsent(view, name));
    }

    List<String> listKeptWorkers(
            List<String> holderNames, MetadataSnapshot snapshot, MembershipView view, long nowNanos) {
        return holderNames.stream()
                .filter(name ->
                        !isLost(view, name, nowNanos) && snapshot.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE)
                .toList();
    }

    private boolean isLost(MembershipView view, String name, long nowNanos) {
        return isAbsent(view, name)
                && nowNanos - absenceStartNanos.computeIfAbsent(name, _ -> nowNanos) >= repairDelayNanos;
    }

    private static boolean isAbsent(MembershipView view, String name) {
        WorkerInfo worker = view.findWorker(name);
        return worker == null || worker.state() == WorkerState.DEAD;
    }
}
