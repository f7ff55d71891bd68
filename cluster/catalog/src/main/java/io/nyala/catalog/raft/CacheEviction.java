package io.nyala.catalog.raft;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Gives access to the thread that evicts log segments from the cache of Ratis. Version 3.3 joins that thread while it holds the
 * log's write lock, for which the thread may be waiting (RATIS-2719). So the thread must end before the log is closed.
 */
final class CacheEviction {
    private CacheEviction() {}

    static AwaitToRun getThread(RaftLog log) {
        try {
            VarHandle field = MethodHandles.privateLookupIn(SegmentedRaftLog.class, MethodHandles.lookup())
                    .findVarHandle(SegmentedRaftLog.class, "cacheEviction", AwaitToRun.class);
            return (AwaitToRun) field.get((SegmentedRaftLog) log);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no field SegmentedRaftLog.cacheEviction", e);
        }
    }
}
