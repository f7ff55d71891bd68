package io.nyala.coordinator.driver;

import io.nyala.common.NyalaException;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlanChecks;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.adaptive.SampleRunner;
import io.nyala.optimizer.estimate.Corrections;
import io.nyala.optimizer.planner.AdaptivePlanner;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.attempt.QueryOutcome;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.cache.CorrectionCache;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds the main plan of a statement. It corrects the estimates by samples and by exceeded row limits, drops rollups that
 * cannot answer, and restricts the scans by key queries. See journal/adaptive-joins.md.
 */
final class AdaptiveBinder implements PlanBinder {
    private static final Logger LOG = LoggerFactory.getLogger(AdaptiveBinder.class);

    private final Plan plan;
    private final RunOptions options;
    private final QueryServices services;
    private final int roleId;
    private final String queryId;
    private final SampleRunner sampleRunner;

    /** The plan before any correction of its estimates. It changes only when rollups are dropped. */
    private PlannedQuery basePlan;

    /** The plan before key queries, or null if it must be derived again. */
    private @Nullable PlannedQuery correctedPlan;

    /** The row limit that the last correctedPlan has exceeded, or null if none has run since basePlan changed. */
    private @Nullable Integer exceededLimitIndex;

    /** @param sampleRunner runs samples and key queries */
    AdaptiveBinder(
            Plan plan,
            RunOptions options,
            QueryServices services,
            int roleId,
            String queryId,
            SampleRunner sampleRunner) {
        this.plan = plan;
        this.options = options;
        this.services = services;
        this.roleId = roleId;
        this.queryId = queryId;
        this.sampleRunner = sampleRunner;
        basePlan = plan.query();
    }

    @Override
    public PlannedQuery bindPlan() {
        if (correctedPlan == null) {
            correctedPlan = correctEstimates();
        }
        PlannedQuery restricted = correctedPlan;
        for (KeyQuery keyQuery : correctedPlan.keyQueries()) {
            List<List<Object>> rows = sampleRunner.fetchRows(keyQuery.getQuery());
            restricted = rows == null ? restricted : keyQuery.restrictScans(restricted, rows);
        }
        return restricted;
    }

    @Override
    public boolean revisePlan(QueryOutcome outcome) {
        AdaptivePlanner planner = plan.planner();
        if (planner == null) {
            return false;
        }
        switch (outcome) {
            case QueryOutcome.RowLimitExceeded(int limitIndex) -> {
                LOG.info(
                        "Query {} is planned again, because an operator exceeded row limit {} of its plan",
                        queryId,
                        limitIndex);
                exceededLimitIndex = limitIndex;
            }
            case QueryOutcome.RollupEntryMissing _ -> {
                services.derivedData().recordMisses(plan.scope().getSnapshot(), basePlan.plan());
                replaceBasePlan(planner.reviseWithoutJoinRollups());
            }
            // A rollup also aggregates rows that the query excludes, so only a plan without one decides on an error.
            case QueryOutcome.Failed(NyalaException error)
            when error.isCausedByRows() && readsRollup(basePlan) -> replaceBasePlan(planner.reviseWithoutRollups());
            case QueryOutcome.Failed _,
                    QueryOutcome.Succeeded _,
                    QueryOutcome.MemoryRefused _,
                    QueryOutcome.MetadataCorrupt _ -> {
                return false;
            }
        }
        correctedPlan = null;
        return true;
    }

    void recordSuccess() {
        services.derivedData().recordUses(plan.scope().getSnapshot(), basePlan.plan());
    }

    private void replaceBasePlan(PlannedQuery query) {
        basePlan = query;
        exceededLimitIndex = null;
    }

    private PlannedQuery correctEstimates() {
        AdaptivePlanner planner = plan.planner();
        if (planner == null
                || options.maxAttemptCount() == 1
                || basePlan.checks().equals(PlanChecks.NONE)) {
            return basePlan.withChecks(PlanChecks.NONE);
        }
        CorrectionCache cache = services.runner().getCorrectionCache();
        String cacheTag = options.cacheTag();
        int fingerprint = cacheTag == null ? 0 : CorrectionCache.computeFingerprint(basePlan.plan(), roleId, cacheTag);
        Corrections earlierCorrections = cacheTag == null ? null : cache.findCorrections(fingerprint);
        PlannedQuery revision;
        if (exceededLimitIndex != null) {
            revision = planner.reviseAfterLimit(exceededLimitIndex, sampleRunner);
        } else if (earlierCorrections != null) {
            return Objects.requireNonNullElse(planner.reviseByCorrections(earlierCorrections), basePlan);
        } else if (basePlan.checks().isSampledFirst()) {
            revision = Objects.requireNonNullElse(planner.reviseBySamples(sampleRunner), basePlan);
        } else {
            return basePlan;
        }
        if (cacheTag != null) {
            cache.putCorrections(fingerprint, planner.getCorrections());
        }
        return revision;
    }

    private static boolean readsRollup(PlannedQuery query) {
        return query.plan().fragments().stream()
                .anyMatch(fragment -> PlanTraversal.containsNode(
                        fragment.root(), node -> node instanceof PlanNode.TableScan scan && scan.rollup() != null));
    }
}
