package io.nyala.execution.memory;

import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Decides who gives memory back to a full pool: the role or group that holds the most for its weight. Callers hold the pool's monitor. */
final class MemoryShares {
    /** @param weightedBytes what the group still holds once its larger reservations have been revoked */
    private record Candidate(MemoryReservation reservation, double weightedBytes) {}

    private record Charge(MemoryReservation reservation, long byteCount) {}

    private MemoryShares() {}

    /** Returns the revocable reservations of holders, each the largest of the group that then holds the most. */
    static List<MemoryReservation> orderRevocations(Collection<QueryMemory> holders) {
        ShareUsage usage = sumPinnedBytes(holders);
        List<Charge> charges = new ArrayList<>();
        for (QueryMemory holder : holders) {
            synchronized (holder) {
                holder.revocableReservations.stream()
                        .filter(reservation -> !reservation.isRevoking)
                        .forEach(reservation -> charges.add(new Charge(reservation, reservation.chargedBytes)));
            }
        }
        charges.sort(Comparator.comparingLong(Charge::byteCount));
        List<Candidate> candidates = new ArrayList<>();
        for (Charge charge : charges) {
            ShareOwner owner = charge.reservation().query.owner;
            usage.addAmount(owner, charge.byteCount());
            candidates.add(new Candidate(charge.reservation(), usage.getWeightedAmount(owner)));
        }
        return candidates.stream()
                .sorted(Comparator.comparingDouble(Candidate::weightedBytes).reversed())
                .map(Candidate::reservation)
                .toList();
    }

    /** Returns the largest query of the owner that has pinned the most, if requester pins deltaBytes more. */
    static QueryMemory chooseEviction(Collection<QueryMemory> queries, QueryMemory requester, long deltaBytes) {
        ShareUsage usage = sumPinnedBytes(queries);
        usage.addAmount(requester.owner, deltaBytes);
        QueryMemory largest = requester;
        long largestBytes = requester.account.getPinnedBytes() + deltaBytes;
        for (QueryMemory other : queries) {
            long pinnedBytes = getEvictableBytes(other);
            int ownerOrder = usage.compare(other.owner, largest.owner);
            if (pinnedBytes > 0 && (ownerOrder > 0 || (ownerOrder == 0 && pinnedBytes >= largestBytes))) {
                largest = other;
                largestBytes = pinnedBytes;
            }
        }
        return largest;
    }

    private static ShareUsage sumPinnedBytes(Collection<QueryMemory> queries) {
        ShareUsage usage = new ShareUsage();
        queries.forEach(query -> usage.addAmount(query.owner, getEvictableBytes(query)));
        return usage;
    }

    private static long getEvictableBytes(QueryMemory query) {
        return query.isShared || query.isEvicted ? 0 : query.account.getPinnedBytes();
    }
}
