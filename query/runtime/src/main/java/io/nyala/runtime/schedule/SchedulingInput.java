package io.nyala.runtime.schedule;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.file.DataFile;
import io.nyala.runtime.cache.FileAffinity;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/**
 * Everything but the plan that decides where an attempt runs.
 *
 * @param replicaConfirmations whether a worker has confirmed its replica of a file since it started
 * @param processorCount the processors of a worker; workers are assumed to be alike
 * @param nodeOpeningNanos the scan time that a worker must save to be worth a start message
 */
public record SchedulingInput(
        MembershipView view,
        WorkerInfo localWorker,
        ReplicaSets replicaSets,
        BiPredicate<WorkerInfo, DataFile> replicaConfirmations,
        Exclusions exclusions,
        SchedulingHistory history,
        int processorCount,
        long nodeOpeningNanos,
        boolean allowsBackups,
        RandomGenerator random,
        Map<Integer, FileAffinity> affinitiesByScanId) {}
