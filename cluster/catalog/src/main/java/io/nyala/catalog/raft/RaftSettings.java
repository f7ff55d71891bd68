package io.nyala.catalog.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. */
final class RaftSettings {
    private RaftSettings() {}

    static RaftProperties createProperties(Path directory, int replicaCount) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        RaftServerConfigKeys.Read.setOption(properties, RaftServerConfigKeys.Read.Option.LINEARIZABLE);
        // RaftReplica confirms the leadership itself.
        RaftServerConfigKeys.Read.setLeaderHeartbeatCheckEnabled(properties, false);
        // By default a pause of 60 s closes the server permanently.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        // Long enough for a collector pause of a busy leader, and short enough that writes resume within 2 s.
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, ofMillis(600));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, ofMillis(1000));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, ofMillis(replicaCount == 1 ? 10 : 200));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, ofMillis(replicaCount == 1 ? 20 : 500));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, ofMillis(1500));
        // Commit ids deduplicate retries, across leaders too.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(1000));
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("256MB"));
        configureLog(properties);
        return properties;
    }

    private static void configureLog(RaftProperties properties) {
        RaftServerConfigKeys.Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("31MB"));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("4MB"));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf("32MB"));
        RaftServerConfigKeys.Log.setQueueByteLimit(properties, SizeInBytes.valueOf("128MB"));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        // A record of the commit index would cost a second write and fsync per commit; the leader resends the index.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);

        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setCreationGap(properties, 1);
    }

    private static TimeDuration ofMillis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
