package io.nyala.runtime.schedule;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.cache.FileAffinity;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * Everything but the plan that decides where an attempt runs.
 *
 * @param replicaConfirmations as ReplicaStatus.getConfirmations
 * @param processorCount the processors of a worker; workers are assumed to be alike
 * @param nodeOpeningNanos the scan time that a worker must save to be worth a start message
 */
public record SchedulingInput(
        MembershipView view,
        WorkerInfo localWorker,
        ReplicaSets replicaSets,
        Function<WorkerInfo, LongPredicate> replicaConfirmations,
        Exclusions exclusions,
        SchedulingHistory history,
        int processorCount,
        long nodeOpeningNanos,
        boolean allowsBackups,
        RandomGenerator random,
        Map<Integer, FileAffinity> affinitiesByScanId) {}
