package io.nyala.health;

import java.util.Arrays;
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

    private final int[] calibrationMicros;
    private final double medianMicros;
    private final List<WorkerInfo> workers;
    private final List<WorkerInfo> availableWorkers;
    private final Map<String, Integer> indexesByName;

    public MembershipView(Collection<WorkerInfo> workers) {
        this(workers, Map.of());
    }

    /** @param calibrationMicros the figure of each worker's ProcessorMeter, or 0 */
    public MembershipView(Collection<WorkerInfo> workers, Map<String, Integer> calibrationMicros) {
        List<WorkerInfo> sortedWorkers =
                workers.stream().sorted(Comparator.comparing(WorkerInfo::name)).toList();
        Map<String, Integer> indexes = HashMap.newHashMap(workers.size());
        int[] micros = new int[workers.size()];
        for (int index = 0; index < micros.length; index++) {
            indexes.put(sortedWorkers.get(index).name(), index);
            micros[index] =
                    calibrationMicros.getOrDefault(sortedWorkers.get(index).name(), 0);
        }
        this(sortedWorkers, selectAvailable(sortedWorkers), indexes, micros, computeMedian(micros));
    }

    private MembershipView(
            List<WorkerInfo> workers,
            List<WorkerInfo> availableWorkers,
            Map<String, Integer> indexesByName,
            int[] calibrationMicros,
            double medianMicros) {
        this.workers = workers;
        this.availableWorkers = availableWorkers;
        this.indexesByName = indexesByName;
        this.calibrationMicros = calibrationMicros;
        this.medianMicros = medianMicros;
    }

    /** @param loads in the order of getWorkers */
    MembershipView withLoads(int[] loads) {
        WorkerInfo[] changedWorkers = new WorkerInfo[loads.length];
        Arrays.setAll(changedWorkers, index -> workers.get(index).withLoad(loads[index]));
        List<WorkerInfo> newWorkers = List.of(changedWorkers);
        return new MembershipView(
                newWorkers,
                availableWorkers.size() == workers.size() ? newWorkers : selectAvailable(newWorkers),
                indexesByName,
                calibrationMicros,
                medianMicros);
    }

    /** @param micros in the order of getWorkers */
    MembershipView withCalibrations(int[] micros) {
        return new MembershipView(workers, availableWorkers, indexesByName, micros, computeMedian(micros));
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
        Integer index = indexesByName.get(name);
        int micros = index == null ? 0 : calibrationMicros[index];
        return micros == 0 || medianMicros == 0 ? 1 : micros / medianMicros;
    }

    public boolean isAlive(String name) {
        WorkerInfo worker = findWorker(name);
        return worker != null && worker.state() == WorkerState.ALIVE;
    }

    public @Nullable WorkerInfo findWorker(String name) {
        Integer index = indexesByName.get(name);
        return index == null ? null : workers.get(index);
    }

    /** Returns true if that incarnation is marked dead or has been succeeded by a later one. */
    public boolean isDead(String name, long incarnation) {
        WorkerInfo worker = findWorker(name);
        return worker != null
                && (worker.incarnation() > incarnation
                        || (worker.incarnation() == incarnation && worker.state() == WorkerState.DEAD));
    }

    private static List<WorkerInfo> selectAvailable(List<WorkerInfo> workers) {
        return workers.stream().filter(WorkerInfo::isAvailable).toList();
    }

    private static double computeMedian(int[] calibrationMicros) {
        int[] figures = Arrays.stream(calibrationMicros)
                .filter(micros -> micros > 0)
                .sorted()
                .toArray();
        return figures.length < MIN_CALIBRATED_COUNT ? 0 : figures[figures.length / 2];
    }
}
