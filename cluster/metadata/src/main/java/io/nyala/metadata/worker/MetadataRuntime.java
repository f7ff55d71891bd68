package io.nyala.metadata.worker;

import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.store.MetadataStorage;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The disk, threads and randomness of a worker's metadata service, which a simulation replaces.
 *
 * @param applyExecutor runs tasks one at a time and in order
 * @param backgroundExecutor runs tasks that block or take long
 */
public record MetadataRuntime(
        MetadataStorage storage,
        Executor applyExecutor,
        Executor backgroundExecutor,
        int processorCount,
        RandomGenerator random,
        Set<FenceRule> rules) {}
