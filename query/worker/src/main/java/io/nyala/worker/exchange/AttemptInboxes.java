package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The inboxes of all attempts on this worker, in stripes by attempt id, each with its own lock. Thread-safe. */
final class AttemptInboxes {
    private static final int STRIPE_COUNT = 64;

    /** A sender's first frame can follow the end of its receiver by the run time of a query. */
    private static final int MAX_ENDED_ID_COUNT = 100_000;

    private static final class Attempt {
        final Map<Integer, Inbox> inboxesByFragmentId = new HashMap<>();
        boolean isStarted;
        int idleSweepCount;
    }

    private static final class Stripe {
        @GuardedBy("this")
        final Long2ObjectMap<Attempt> attempts = new Long2ObjectOpenHashMap<>();

        /** Oldest first. */
        @GuardedBy("this")
        final LongLinkedOpenHashSet endedIds = new LongLinkedOpenHashSet();

        @GuardedBy("this")
        Attempt getAttempt(long attemptId) {
            return attempts.computeIfAbsent(attemptId, _ -> new Attempt());
        }

        /** Returns the attempt's inboxes, for the caller to abort outside the monitor. */
        synchronized List<Inbox> removeAttempt(long attemptId) {
            if (endedIds.add(attemptId) && endedIds.size() > MAX_ENDED_ID_COUNT / STRIPE_COUNT) {
                endedIds.removeFirstLong();
            }
            Attempt attempt = attempts.remove(attemptId);
            return attempt == null ? List.of() : List.copyOf(attempt.inboxesByFragmentId.values());
        }
    }

    private final ExchangeMemory memory;
    private final List<Stripe> stripes =
            Stream.generate(Stripe::new).limit(STRIPE_COUNT).toList();

    AttemptInboxes(ExchangeMemory memory) {
        this.memory = memory;
    }

    /** Returns false if the attempt has already ended. */
    boolean startAttempt(long attemptId) {
        Stripe stripe = getStripe(attemptId);
        synchronized (stripe) {
            if (stripe.endedIds.contains(attemptId)) {
                return false;
            }
            stripe.getAttempt(attemptId).isStarted = true;
            return true;
        }
    }

    void endAttempt(long attemptId) {
        getStripe(attemptId).removeAttempt(attemptId).forEach(Inbox::abortInput);
    }

    /** Returns an aborted inbox if the attempt has ended. */
    Inbox getInbox(long attemptId, int fragmentId) {
        Stripe stripe = getStripe(attemptId);
        synchronized (stripe) {
            if (!stripe.endedIds.contains(attemptId)) {
                return stripe.getAttempt(attemptId)
                        .inboxesByFragmentId
                        .computeIfAbsent(fragmentId, _ -> new Inbox(memory::addBytes));
            }
        }
        Inbox inbox = new Inbox(memory::addBytes);
        inbox.abortInput();
        return inbox;
    }

    int getInboxCount() {
        int inboxCount = 0;
        for (Stripe stripe : stripes) {
            synchronized (stripe) {
                for (Attempt attempt : stripe.attempts.values()) {
                    inboxCount += attempt.inboxesByFragmentId.size();
                }
            }
        }
        return inboxCount;
    }

    /** Ends the attempts that more than maxSweepCount calls have found without their start. */
    void expireAttempts(long maxSweepCount) {
        List<Inbox> orphans = new ArrayList<>();
        for (Stripe stripe : stripes) {
            synchronized (stripe) {
                for (long attemptId : stripe.attempts.keySet().toLongArray()) {
                    Attempt attempt = stripe.getAttempt(attemptId);
                    if (!attempt.isStarted && ++attempt.idleSweepCount > maxSweepCount) {
                        orphans.addAll(stripe.removeAttempt(attemptId));
                    }
                }
            }
        }
        orphans.forEach(Inbox::abortInput);
    }

    /** The high bits, since the stripe's hash tables use the low bits of the same mix. */
    private Stripe getStripe(long attemptId) {
        return stripes.get((int) (HashCommon.mix(attemptId) >>> 48) % STRIPE_COUNT);
    }
}
