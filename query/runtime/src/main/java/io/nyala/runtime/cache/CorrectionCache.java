package io.nyala.runtime.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.optimizer.estimate.Corrections;
import io.nyala.plan.DistributedPlan;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The Corrections of a coordinator's recent statements. A repeated statement starts with the plan that succeeded, and so reaches the
 * query cache without samples or a stopped attempt. No answer depends on a fingerprint. Thread-safe.
 */
public final class CorrectionCache {
    private static final int MAX_ENTRY_COUNT = 256;

    /** The data changes, so a statement is measured again after this time. */
    private static final Duration TIME_TO_LIVE = Duration.ofMinutes(10);

    private final Cache<Integer, Corrections> entries = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(TIME_TO_LIVE)
            .executor(Runnable::run)
            .build();

    /** @param firstPlan the statement's plan without corrections */
    public static int computeFingerprint(DistributedPlan firstPlan, int roleId, String cacheTag) {
        return CacheAdmission.computeFingerprint(firstPlan, List.of(roleId, cacheTag));
    }

    /** The caller must not modify the result. */
    public @Nullable Corrections findCorrections(int fingerprint) {
        return entries.getIfPresent(fingerprint);
    }

    public void putCorrections(int fingerprint, Corrections corrections) {
        entries.put(fingerprint, corrections.createCopy());
    }
}
