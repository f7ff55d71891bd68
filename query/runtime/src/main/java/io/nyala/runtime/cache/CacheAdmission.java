package io.nyala.runtime.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Decides which of a coordinator's queries compute keys and store entries. A plan whose fingerprint has occurred before
 * always does. A new plan spends a credit, and only cache hits earn credits, so traffic without repeats soon pays for
 * nothing but its fingerprints. No answer depends on a fingerprint. Thread-safe.
 */
public final class CacheAdmission {
    static final int MAX_CREDIT_COUNT = 64;
    static final int CREDITS_PER_HIT = 8;

    private final RecentFingerprints fingerprints = new RecentFingerprints(1 << 16);

    @GuardedBy("this")
    private int creditCount = MAX_CREDIT_COUNT;

    /** Hashes scope and the operators of plan. It omits files and estimates, which change with every load. */
    public static int computeFingerprint(DistributedPlan plan, List<Object> scope) {
        int fingerprint = scope.hashCode();
        for (Fragment fragment : plan.fragments()) {
            fingerprint = HashCommon.mix(fingerprint + fragment.root().hashCode());
        }
        return fingerprint;
    }

    /** Records fingerprint, and returns whether its query may use the cache. */
    public synchronized boolean admitQuery(int fingerprint) {
        if (fingerprints.recordFingerprint(fingerprint)) {
            return true;
        }
        if (creditCount == 0) {
            return false;
        }
        creditCount--;
        return true;
    }

    /** Records that a query used a cached result or cached states. */
    public synchronized void recordHit() {
        creditCount = Math.min(MAX_CREDIT_COUNT, creditCount + CREDITS_PER_HIT);
    }
}
