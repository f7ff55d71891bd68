package io.nyala.health;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable view of the latest known incarnation of every worker. A worker's absence does not mean it is dead. */
public final class MembershipView {
    /** With fewer workers each is needed by most queries, and a noisy figure would unbalance them. */
    private static final int MIN_CALIBRATED_COUNT = 16;

    private final Map<String, Integer> calibrationMicros;
    private final double medianMicros;
    private final List<WorkerInfo> workers;
    private final List<WorkerInfo> availableWorkers;
    private final Map<String, WorkerInfo> workersByName;

    public MembershipView(Collection<WorkerInfo> workers) {
        this(workers, Map.of());
    }

    /** @param calibrationMicros the figure of each worker's ProcessorMeter, or 0 */
    public MembershipView(Collection<WorkerInfo> workers, Map<String, Integer> calibrationMicros) {
        int[] figures = calibrationMicros.values().stream()
                .mapToInt(Integer::intValue)
                .filter(micros -> micros > 0)
                .sorted()
                .toArray();
        this.calibrationMicros = calibrationMicros;
        this.medianMicros = figures.length < MIN_CALIBRATED_COUNT ? 0 : figures[figures.length / 2];
        this.workers =
                workers.stream().sorted(Comparator.comparing(WorkerInfo::name)).toList();
        this.availableWorkers =
                this.workers.stream().filter(WorkerInfo::isAvailable).toList();
        this.workersByName = HashMap.newHashMap(workers.size());
        for (WorkerInfo worker : workers) {
            workersByName.put(worker.name(), worker);
        }
    }

    /** Returns all workers in name order, including the dead ones. */
    public List<WorkerInfo> getWorkers() {
        return workers;
    }

    /** Returns the workers that are ALIVE and not draining, in name order. */
    public List<WorkerInfo> getAvailableWorkers() {
        return availableWorkers;
    }

    /** Returns how many times longer the worker computes than the median worker, or 1 if that is unknown. */
    public double getSlowness(String name) {
        int micros = calibrationMicros.getOrDefault(name, 0);
        return micros == 0 || medianMicros == 0 ? 1 : micros / medianMicros;
    }

    public boolean isAlive(String name) {
        WorkerInfo worker = findWorker(name);
        return worker != null && worker.state() == WorkerState.ALIVE;
    }

    public @Nullable WorkerInfo findWorker(String name) {
        return workersByName.get(name);
    }

    /** Returns true if that incarnation is marked dead or has been succeeded by a later one. */
    public boolean isDead(String name, long incarnation) {
        WorkerInfo worker = findWorker(name);
        return worker != null
                && (worker.incarnation() > incarnation
                        || (worker.incarnation() == incarnation && worker.state() == WorkerState.DEAD));
    }
}
