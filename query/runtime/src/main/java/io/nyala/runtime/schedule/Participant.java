package io.nyala.runtime.schedule;

import io.nyala.health.WorkerInfo;
import io.nyala.metadata.file.ScanFile;
import io.nyala.optimizer.scan.ScanSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's share of an attempt. The scheduler fills it in; afterwards it is read only. Work is elapsed time on all the
 * worker's processors. Compare a threshold for the size or the cost of a query with processor time instead.
 */
public final class Participant {
    final WorkerInfo worker;
    final int processorCount;
    final List<Integer> fragmentIds = new ArrayList<>(2);
    final Map<Integer, ScanSet> filesByScanId = new HashMap<>(4);
    /** For the files that this worker scans without holding a replica, the workers that supply them. */
    final Map<Long, List<String>> sourceNamesByFileId = new HashMap<>(0);
    /** The estimated time that it spends on the rows of shuffles, and so lacks for scans. */
    double receivingNanos;
    /** The estimated scan time, at the speed of an idle worker. */
    double workNanos;
    /** The part of workNanos in fragments that backup scans may replace. */
    double replaceableWorkNanos;
    /** How many times longer than on an idle worker the work is expected to take. */
    double slowdown;
    /** The part of slowdown that comes from the reported load. */
    double loadSlowdown;
    /** The cost of adding this worker to the attempt; 0 once it is added. */
    double openingNanos;

    /** Whether this worker has confirmed its replica of a content id. */
    final LongPredicate confirmations;
    /** Its files of the scan that is being assigned, or null if it has none yet. */
    ScanSet.@Nullable Builder assignedFiles;
    /** The part of workNanos for assignedFiles. */
    double assignedNanos;

    boolean isUsed;

    Participant(WorkerInfo worker, int processorCount, LongPredicate confirmations) {
        this.confirmations = confirmations;
        this.worker = worker;
        this.processorCount = processorCount;
    }

    public WorkerInfo getWorker() {
        return worker;
    }

    public List<Integer> getFragmentIds() {
        return fragmentIds;
    }

    /** Returns the files that this worker reads for each scan that is not replicated. */
    public Map<Integer, ScanSet> getFilesByScanId() {
        return filesByScanId;
    }

    public boolean readsRemoteFiles() {
        return !sourceNamesByFileId.isEmpty();
    }

    /** Returns the workers that may supply file, or none if this worker holds it. */
    public List<String> getSourceNames(ScanFile file) {
        return sourceNamesByFileId.getOrDefault(file.fileId(), List.of());
    }

    public double getReplaceableWorkNanos() {
        return replaceableWorkNanos;
    }

    public double getWorkNanos() {
        return workNanos;
    }

    /** Returns the estimated processor time of the scans. */
    public double getCpuNanos() {
        return workNanos * processorCount;
    }

    /** Returns the part of getCpuNanos in fragments that backup scans may replace. */
    public double getReplaceableCpuNanos() {
        return replaceableWorkNanos * processorCount;
    }
}
