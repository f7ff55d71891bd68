package io.nyala.catalog.context;

import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.RpcTransport;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a CatalogService runs on, which a simulation replaces.
 *
 * @param backgroundExecutor runs tasks that take long
 * @param seed the state to adopt if the log is empty: that of a new cluster or of a backup
 */
public record CatalogRuntime(
        RpcTransport transport,
        CatalogStore store,
        ReplicatedLog log,
        Executor backgroundExecutor,
        @Nullable MetadataState seed,
        FirstStartPermit firstStartPermit,
        RandomGenerator random,
        Set<FenceRule> rules) {}
