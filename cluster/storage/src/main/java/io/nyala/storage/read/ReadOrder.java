package io.nyala.storage.read;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a disk serves waiting requests: the first reads of each query, then the further reads of long queries,
 * then maintenance. Within a lane, roles are served round-robin, and so are a role's accounts, each in FIFO order.
 * Its DiskQueue's monitor guards it.
 */
final class ReadOrder<T> {
    /** Covers a lookup of about 50 columns. */
    static final long MAX_SHORT_COST_BYTES = 12 << 20;

    /** A lane that has been passed over this many times in a row is served next, so none starves. */
    static final int MAX_LONG_SKIP_COUNT = 7;

    static final int MAX_MAINTENANCE_SKIP_COUNT = 15;

    private final class Lane {
        final SequencedMap<Integer, SequencedMap<ReadAccount, Queue<T>>> accountsByRoleId = new LinkedHashMap<>();
        final int maxSkipCount;
        int skipCount;

        Lane(int maxSkipCount) {
            this.maxSkipCount = maxSkipCount;
        }

        T removeRequest() {
            skipCount = 0;
            SequencedMap<ReadAccount, Queue<T>> requestsByAccount =
                    accountsByRoleId.pollFirstEntry().getValue();
            Map.Entry<ReadAccount, Queue<T>> entry = requestsByAccount.pollFirstEntry();
            T request = entry.getValue().remove();
            if (!entry.getValue().isEmpty()) {
                requestsByAccount.put(entry.getKey(), entry.getValue());
            }
            if (!requestsByAccount.isEmpty()) {
                accountsByRoleId.put(entry.getKey().roleId, requestsByAccount);
            }
            return request;
        }
    }

    private final Lane shortLane = new Lane(0);
    private final Lane longLane = new Lane(MAX_LONG_SKIP_COUNT);
    private final Lane maintenanceLane = new Lane(MAX_MAINTENANCE_SKIP_COUNT);
    private final List<Lane> lanes = List.of(shortLane, longLane, maintenanceLane);

    /** Returns whether request belongs to a query that is short so far. */
    boolean addRequest(T request, ReadAccount account, long byteCount) {
        Lane queryLane = account.chargeRead(byteCount) <= MAX_SHORT_COST_BYTES ? shortLane : longLane;
        Lane lane = account == ReadAccount.MAINTENANCE ? maintenanceLane : queryLane;
        lane.accountsByRoleId
                .computeIfAbsent(account.roleId, _ -> new LinkedHashMap<>())
                .computeIfAbsent(account, _ -> new ArrayDeque<>())
                .add(request);
        return lane == shortLane;
    }

    @Nullable
    T pollRequest() {
        Lane chosenLane = null;
        for (Lane lane : lanes) {
            if (!lane.accountsByRoleId.isEmpty() && (lane.skipCount++ >= lane.maxSkipCount || chosenLane == null)) {
                chosenLane = lane;
            }
        }
        return chosenLane == null ? null : chosenLane.removeRequest();
    }
}
