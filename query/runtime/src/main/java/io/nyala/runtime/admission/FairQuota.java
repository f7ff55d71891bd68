package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.memory.MemoryQuota;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A quota for which sessions wait, also while they hold a part of it. A group gets more only while it holds no more than is free,
 * or a few times that for a small request, so its backlog leaves room for other groups and for its own smaller requests. One account at a time may exceed the limit, so that neither a request above the
 * limit nor accounts that all wait for each other stop. Thread-safe. See journal/session-memory.md.
 */
public final class FairQuota {
    /** Except by an urgent request, the limit is exceeded only while the accounts that do not wait hold at most this share of it. */
    private static final int OVERDRAFT_DIVISOR = 4;

    /** A request of this share of the limit, or more, is granted only while its group holds no more than is free. */
    private static final double LARGE_REQUEST_SHARE = 1.0 / 16;

    /** For the smallest requests. So one group leaves at least a fifth of the limit, less its last request. */
    private static final double MAX_HELD_PER_FREE_BYTE = 4;

    /** The bytes of one session. The monitor of the FairQuota guards its fields. */
    public final class Account {
        private int groupId;
        private long heldBytes;
        private long requestedBytes;
        private boolean isUrgent;
        private CompletableFuture<Void> grantFuture = new CompletableFuture<>();

        private Account() {}

        /**
         * Requests that the account hold totalBytes. Call shrinkTo to stop waiting.
         *
         * @param newGroupId ShareOwner.groupId; ignored if the account holds bytes
         * @param isUrgentRequest whether other accounts may depend on this one, so that it waits only while another exceeds the limit
         */
        public CompletableFuture<Void> growTo(long totalBytes, int newGroupId, boolean isUrgentRequest) {
            CompletableFuture<Void> future = new CompletableFuture<>();
            changeAccounts(() -> {
                groupId = heldBytes == 0 ? newGroupId : groupId;
                requestedBytes = Math.max(0, totalBytes - heldBytes);
                isUrgent = isUrgentRequest;
                grantFuture = future;
                waiters.add(this);
            });
            return future;
        }

        /** Withdraws any request, and releases what the account holds beyond totalBytes. */
        public void shrinkTo(long totalBytes) {
            changeAccounts(() -> {
                waiters.remove(this);
                addBytes(this, Math.min(0, totalBytes - heldBytes));
            });
        }
    }

    private final MemoryQuota quota;

    // The monitor guards the following fields.
    private final Set<Account> waiters = new LinkedHashSet<>();
    private final Map<Integer, Long> bytesByGroupId = new HashMap<>();
    private long usedBytes;
    private @Nullable Account overdrawnAccount;

    /** @param quota receives the charges, and has no other user */
    public FairQuota(MemoryQuota quota) {
        this.quota = quota;
    }

    public Account openAccount() {
        return new Account();
    }

    public long getLimitBytes() {
        return quota.getLimitBytes();
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Takes deltaBytes for no account if that stays within the limit, or releases bytes if it is negative. */
    public boolean tryAddBytes(long deltaBytes) {
        boolean[] isAdded = {false};
        changeAccounts(() -> {
            isAdded[0] = deltaBytes <= Math.max(0, getLimitBytes() - usedBytes);
            usedBytes += isAdded[0] ? deltaBytes : 0;
        });
        return isAdded[0];
    }

    MemoryQuota getQuota() {
        return quota;
    }

    /** Applies change under the monitor. The pool's callbacks and those of the grants run outside it. */
    private void changeAccounts(Runnable change) {
        List<CompletableFuture<Void>> grants;
        long deltaBytes;
        synchronized (this) {
            long previousBytes = usedBytes;
            change.run();
            grants = grantRequests();
            deltaBytes = usedBytes - previousBytes;
        }
        if (deltaBytes != 0) {
            quota.addBytes(deltaBytes);
        }
        grants.forEach(grant -> grant.complete(null));
    }

    /** Within a group, the accounts that hold the most go first, and otherwise only a request of at most half the size overtakes. */
    @GuardedBy("this")
    private List<CompletableFuture<Void>> grantRequests() {
        List<CompletableFuture<Void>> grants = new ArrayList<>();
        Map<Integer, Long> waitingBytesByGroupId = new HashMap<>();
        long waitingBytes = 0;
        for (Account account : waiters) {
            waitingBytesByGroupId.merge(account.groupId, account.heldBytes, Long::sum);
            waitingBytes += account.heldBytes;
        }
        List<Account> candidates = new ArrayList<>(waiters);
        // If holders grew in turns, they would take the whole quota before one of them stops waiting.
        candidates.sort(Comparator.comparingLong(account -> -account.heldBytes));
        Map<Integer, Long> minBlockedBytesByGroupId = new HashMap<>();
        for (Account account : candidates) {
            long freeBytes = getLimitBytes() - usedBytes;
            long groupBytes = bytesByGroupId.getOrDefault(account.groupId, 0L);
            long totalBytes = account.heldBytes + account.requestedBytes;
            Long minBlockedBytes = minBlockedBytesByGroupId.get(account.groupId);
            boolean isGranted;
            if (account == overdrawnAccount || account.requestedBytes == 0) {
                isGranted = true;
            } else if (!account.isUrgent && minBlockedBytes != null && totalBytes > minBlockedBytes / 2) {
                isGranted = false;
            } else if (account.requestedBytes <= freeBytes) {
                isGranted = account.isUrgent
                        || (double) (groupBytes - account.heldBytes)
                                <= getHeldPerFreeByte(totalBytes, freeBytes) * (double) freeBytes
                        || (minBlockedBytes == null
                                && groupBytes == waitingBytesByGroupId.getOrDefault(account.groupId, 0L));
            } else {
                isGranted = overdrawnAccount == null
                        && (account.isUrgent || usedBytes - waitingBytes <= getLimitBytes() / OVERDRAFT_DIVISOR);
                overdrawnAccount = isGranted ? account : overdrawnAccount;
            }
            if (isGranted) {
                waiters.remove(account);
                waitingBytesByGroupId.merge(account.groupId, -account.heldBytes, Long::sum);
                waitingBytes -= account.heldBytes;
                addBytes(account, account.requestedBytes);
                grants.add(account.grantFuture);
            } else {
                minBlockedBytesByGroupId.merge(account.groupId, totalBytes, Math::min);
            }
        }
        return grants;
    }

    private double getHeldPerFreeByte(long totalBytes, long freeBytes) {
        // Several backlogs would otherwise leave too little for other groups.
        if ((double) freeBytes * (1 + MAX_HELD_PER_FREE_BYTE) < (double) getLimitBytes()) {
            return 1;
        }
        double largeBytes = LARGE_REQUEST_SHARE * (double) getLimitBytes();
        return Math.clamp(Math.sqrt(largeBytes / (double) Math.max(1, totalBytes)), 1, MAX_HELD_PER_FREE_BYTE);
    }

    private void addBytes(Account account, long deltaBytes) {
        account.heldBytes += deltaBytes;
        usedBytes += deltaBytes;
        bytesByGroupId.merge(account.groupId, deltaBytes, Long::sum);
        bytesByGroupId.remove(account.groupId, 0L);
        if (usedBytes <= getLimitBytes() || (account == overdrawnAccount && account.heldBytes == 0)) {
            overdrawnAccount = null;
        }
    }
}
