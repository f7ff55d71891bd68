package io.nyala.execution.task;

import io.nyala.common.share.ShareOwner;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides processor time among resource groups, and each group's time among its roles. A role without a group competes as
 * a group of weight 1. A group's query only earns the group a slice, which the group's own FairQueue then assigns.
 * See journal/resource-groups.md. Not thread-safe.
 */
final class GroupQueue<T> {
    /** Equal queries that share a thread end together, and leave their group with nothing to run on this worker. */
    private static final int BACKLOG_QUERY_COUNT = 4;

    /** @param roleQueue chooses the query of this slice; null if query has no group */
    private record Slice<T>(T query, @Nullable FairQueue<T> roleQueue) {}

    private final FairQueue<Slice<T>> slices;
    private final Map<Integer, FairQueue<T>> roleQueuesByGroupId = new HashMap<>();

    GroupQueue(long nowNanos) {
        slices = new FairQueue<>(nowNanos);
    }

    /** @param priority has the roleId of owner */
    void addQuery(T query, ShareOwner owner, QueryOrder.Priority priority, long cpuNanos, long nowNanos) {
        if (!owner.hasGroup()) {
            slices.addQuery(new Slice<>(query, null), priority, cpuNanos, nowNanos);
            return;
        }
        FairQueue<T> roleQueue = roleQueuesByGroupId.computeIfAbsent(
                owner.groupId(), _ -> new FairQueue<>(nowNanos, BACKLOG_QUERY_COUNT));
        roleQueue.addQuery(query, priority, cpuNanos, nowNanos);
        QueryOrder.Priority groupPriority = new QueryOrder.Priority(
                owner.groupId(), priority.isBackground(), priority.delayNanos(), priority.startNanos());
        slices.addQuery(new Slice<>(query, roleQueue), groupPriority, cpuNanos, nowNanos);
    }

    @Nullable
    T pollQuery(long nowNanos) {
        Slice<T> slice = slices.pollQuery(nowNanos);
        if (slice == null) {
            roleQueuesByGroupId.clear();
            return null;
        }
        return slice.roleQueue() == null ? slice.query() : slice.roleQueue().pollQuery(nowNanos);
    }

    int getForegroundQueryCount() {
        return slices.getForegroundQueryCount();
    }

    void recordSlice(ShareOwner owner, long sliceNanos, long nowNanos) {
        slices.recordSlice(owner.groupId(), owner.weight(), sliceNanos, nowNanos);
        FairQueue<T> roleQueue = owner.hasGroup() ? roleQueuesByGroupId.get(owner.groupId()) : null;
        if (roleQueue != null) {
            roleQueue.recordSlice(owner.roleId(), 1, sliceNanos, nowNanos);
        }
    }
}
