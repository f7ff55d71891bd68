package io.nyala.storage.read;

import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a disk serves waiting requests: the reads of queries that have requested little, then those of long queries,
 * then maintenance. Within a lane, groups get turns by weight; a group's roles and a role's accounts are served
 * round-robin, each in FIFO order.
 * Its DiskQueue's monitor guards it.
 */
final class ReadOrder<T> {
    /** Covers a lookup of about 50 columns. */
    static final long MAX_SHORT_COST_BYTES = 12 << 20;

    /** A lane that has been passed over this many times in a row is served next, so none starves. */
    static final int MAX_LONG_SKIP_COUNT = 7;

    static final int MAX_MAINTENANCE_SKIP_COUNT = 15;

    /** The virtual time between the turns of a role of weight 1. */
    private static final long TURN_INTERVAL = 1 << 20;

    private final class RoleQueue {
        final SequencedMap<ReadAccount, Queue<T>> requestsByAccount = new LinkedHashMap<>();

        /** The virtualTime of the role's next turn. */
        long dueTime;
    }

    private final class Lane {
        final Map<ShareOwner, RoleQueue> queuesByOwner = new LinkedHashMap<>();
        final ShareUsage waitingRoleCounts = new ShareUsage();
        final int maxSkipCount;
        int skipCount;
        long virtualTime;

        Lane(int maxSkipCount) {
            this.maxSkipCount = maxSkipCount;
        }

        T removeRequest() {
            skipCount = 0;
            RoleQueue role = Collections.min(queuesByOwner.values(), Comparator.comparingLong(queue -> queue.dueTime));
            virtualTime = role.dueTime;
            Map.Entry<ReadAccount, Queue<T>> entry = role.requestsByAccount.pollFirstEntry();
            T request = entry.getValue().remove();
            if (!entry.getValue().isEmpty()) {
                role.requestsByAccount.put(entry.getKey(), entry.getValue());
            }
            ShareOwner owner = entry.getKey().owner;
            queuesByOwner.remove(owner);
            waitingRoleCounts.addAmount(owner, -1);
            if (!role.requestsByAccount.isEmpty()) {
                queuesByOwner.put(owner, scheduleTurn(owner, role));
            }
            return request;
        }

        /** Returns the waiting requests of account. */
        Collection<T> removeAccount(ReadAccount account) {
            RoleQueue role = queuesByOwner.get(account.owner);
            Queue<T> requests = role == null ? null : role.requestsByAccount.remove(account);
            if (role != null && role.requestsByAccount.isEmpty()) {
                queuesByOwner.remove(account.owner);
                waitingRoleCounts.addAmount(account.owner, -1);
            }
            return requests == null ? List.of() : requests;
        }

        RoleQueue scheduleTurn(ShareOwner owner, RoleQueue role) {
            waitingRoleCounts.addAmount(owner, 1);
            role.dueTime = virtualTime + (long) (TURN_INTERVAL * waitingRoleCounts.getWeightedAmount(owner));
            return role;
        }
    }

    private final Lane shortLane = new Lane(0);
    private final Lane longLane = new Lane(MAX_LONG_SKIP_COUNT);
    private final Lane maintenanceLane = new Lane(MAX_MAINTENANCE_SKIP_COUNT);
    private final List<Lane> lanes = List.of(shortLane, longLane, maintenanceLane);

    void addRequest(T request, ReadAccount account, long byteCount) {
        Lane queryLane = account.chargeRead(byteCount) <= MAX_SHORT_COST_BYTES ? shortLane : longLane;
        Lane lane = account == ReadAccount.MAINTENANCE ? maintenanceLane : queryLane;
        Queue<T> requests = lane.queuesByOwner
                .computeIfAbsent(account.owner, owner -> lane.scheduleTurn(owner, new RoleQueue()))
                .requestsByAccount
                .computeIfAbsent(account, _ -> new ArrayDeque<>());
        if (lane == longLane && requests.isEmpty()) {
            requests.addAll(shortLane.removeAccount(account));
        }
        requests.add(request);
    }

    /** Returns the number of queries with waiting requests whose accounts pass filter, up to maxCount. */
    int countWaitingQueries(Predicate<ReadAccount> filter, int maxCount) {
        return (int) Stream.of(shortLane, longLane)
                .flatMap(lane -> lane.queuesByOwner.values().stream())
                .flatMap(role -> role.requestsByAccount.keySet().stream())
                .filter(filter)
                .limit(maxCount)
                .count();
    }

    @Nullable
    T pollRequest() {
        Lane chosenLane = null;
        for (Lane lane : lanes) {
            if (!lane.queuesByOwner.isEmpty() && (lane.skipCount++ >= lane.maxSkipCount || chosenLane == null)) {
                chosenLane = lane;
            }
        }
        return chosenLane == null ? null : chosenLane.removeRequest();
    }
}
