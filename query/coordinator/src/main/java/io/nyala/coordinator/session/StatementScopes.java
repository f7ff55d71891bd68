package io.nyala.coordinator.session;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.RevocationCheck;
import io.nyala.analyzer.context.VolatileValues;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.conflict.Revocations;
import io.nyala.coordinator.driver.MetadataRepairWait;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.ColumnAllocator;
import io.nyala.runtime.setting.Setting;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the snapshot of one statement, and creates its scopes on that. */
public final class StatementScopes {
    private final StatementContext statement;
    private final Session session;
    private final @Nullable PreparedStatement prepared;
    private final VolatileValues volatileValues;
    /** The latest snapshot, if the statement reads an earlier one that its transaction has pinned. */
    private @Nullable MetadataSnapshot latestSnapshot;

    private @Nullable SnapshotScope scope;
    private boolean isRestarted;

    StatementScopes(StatementContext statement, Session session, @Nullable PreparedStatement prepared) {
        this.statement = statement;
        this.session = session;
        this.prepared = prepared;
        volatileValues = new VolatileValues(!statement.isDescribing());
    }

    public VolatileValues getVolatileValues() {
        return volatileValues;
    }

    /**
     * Applies planner to the statement's scope. The first call runs planner on the local snapshot while the fence is
     * being polled, and runs it again only if the fence finds another version. Beside frequent commits it waits for the fence first. No result or error of planner leaves
     * before the fence is done.
     */
    public <T> T planFenced(Function<SnapshotScope, T> planner) {
        if (scope != null) {
            return planner.apply(scope);
        }
        session.getFence().getWriteBarrier().passIfNeeded(session, prepared, statement.isDescribing());
        CompletableFuture<MetadataSnapshot> request =
                session.getFence().requestSnapshot(session.getChannel().getRequestNanos());
        CompletableFuture<MetadataSnapshot> fence = isRestarted
                ? session.getCatalogCalls().limitLaterFence(request)
                : session.getCatalogCalls().limitFence(request);
        MetadataSnapshot pinnedSnapshot = session.getTransaction().getPinnedSnapshot();
        if (pinnedSnapshot != null) {
            checkMinVersion(pinnedSnapshot);
            MetadataSnapshot currentSnapshot = session.getCancellation().awaitResult(fence);
            checkPrivilegesUnchanged(pinnedSnapshot, currentSnapshot);
            latestSnapshot = currentSnapshot;
            fence = CompletableFuture.completedFuture(pinnedSnapshot);
        }
        statement.updateInfo(_ -> {});
        MetadataSnapshot localSnapshot = fence.state() == Future.State.SUCCESS
                ? fence.resultNow()
                : session.getServices().metadata().getSnapshot();
        Supplier<T> outcome = session.getFence().detectFrequentVersions()
                ? null
                : volatileValues.runSpeculatively(() -> tryPlanning(localSnapshot, planner));
        long waitStartNanos = System.nanoTime();
        MetadataSnapshot fencedSnapshot = session.getCancellation().awaitResult(fence);
        long fenceNanos = System.nanoTime() - waitStartNanos;
        session.getCatalogCalls().recordWait(fenceNanos);
        session.refreshResourceGroup(Objects.requireNonNullElse(latestSnapshot, fencedSnapshot));
        if (outcome == null || fencedSnapshot != localSnapshot) {
            outcome = tryPlanning(fencedSnapshot, planner);
        }
        long version = fencedSnapshot.getVersion();
        session.getFence().recordVersion(version);
        session.getTransaction().recordSnapshot(fencedSnapshot, session.getStatementMicros());
        statement.updateInfo(info -> info.setFenceNanos(fenceNanos).setMetadataVersion(version));
        return outcome.get();
    }

    /** Makes the next planFenced take a new snapshot. Throws under REPEATABLE READ, which has only one. */
    public void discardScope() {
        if (session.getTransaction().getPinnedSnapshot() != null) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                    .withHint("The transaction might succeed if retried.");
        }
        session.getCatalogCalls().resetWait();
        isRestarted = true;
        scope = null;
    }

    /**
     * Applies planner to the local snapshot, for a statement whose result does not depend on the metadata. The first one of
     * a REPEATABLE READ block is fenced all the same, since it takes the snapshot.
     */
    public <T> T planUnfenced(Function<SnapshotScope, T> planner) {
        if (session.getTransaction().isBlock()
                && session.getTransaction().getPinnedSnapshot() == null
                && session.getSettings().getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read")) {
            return planFenced(planner);
        }
        return tryPlanning(getUnfencedSnapshot(), planner).get();
    }

    /** Returns nothing if the statement has not been analyzed. */
    public Optional<SnapshotScope> findScope() {
        return Optional.ofNullable(scope);
    }

    /** Makes the scope include the changes that the statement has added. */
    public void refreshScope() {
        if (scope != null) {
            rebaseScope(scope.committedSnapshot());
        }
    }

    /** Like refreshScope, for changes that were derived from the later snapshot committedSnapshot. */
    void rebaseScope(MetadataSnapshot committedSnapshot) {
        if (scope != null) {
            scope = createScope(committedSnapshot);
        }
    }

    /** Returns a scope without the transaction's changes. */
    public SnapshotScope createCommittedScope(MetadataSnapshot snapshot) {
        return createScope(snapshot, session.createCommittedView(snapshot));
    }

    public MetadataSnapshot getUnfencedSnapshot() {
        return Objects.requireNonNullElseGet(
                session.getTransaction().getPinnedSnapshot(),
                session.getServices().metadata()::getSnapshot);
    }

    public SnapshotScope createScope(MetadataSnapshot committedSnapshot) {
        return createScope(committedSnapshot, session.createCatalogView(committedSnapshot));
    }

    /** Returns a scope like current in which privileges, policies and current_user are those of roleId. */
    public SnapshotScope createScopeAs(SnapshotScope current, int roleId) {
        return createScope(current.committedSnapshot(), current.catalog().withRole(roleId));
    }

    private SnapshotScope createScope(MetadataSnapshot committedSnapshot, CatalogView pinnedCatalog) {
        RevocationCheck revocations = createRevocationCheck(committedSnapshot);
        CatalogView catalog = pinnedCatalog.withRevocations(revocations);
        EvaluationContext evaluationContext = new EvaluationContext(
                session.getSettings().getZone(),
                session.getTransaction().getStartMicros(),
                session.getStatementMicros(),
                catalog,
                new StatementMonitor(session.getCancellation(), session.getMemory()));
        ColumnAllocator allocator = new ColumnAllocator(evaluationContext.monitor());
        Analyzer analyzer = new Analyzer(new AnalysisContext(
                catalog.getSnapshot(),
                catalog.getEffectiveSearchPath(),
                catalog.getRole().name(),
                catalog,
                evaluationContext,
                statement.getParameters(),
                allocator,
                prepared == null ? null : prepared.findPreparationContext(session, evaluationContext),
                revocations,
                timeMicros -> session.getTransaction().findVersion(catalog.getSnapshot(), timeMicros),
                volatileValues));
        return new SnapshotScope(committedSnapshot, catalog, evaluationContext, allocator, analyzer);
    }

    private RevocationCheck createRevocationCheck(MetadataSnapshot committedSnapshot) {
        MetadataSnapshot later = latestSnapshot;
        return new RevocationCheck() {
            // The analyzer asks this for each table and view that it reads.
            @Override
            public boolean isReadable(int roleId, int relationId) {
                statement.recordRead(committedSnapshot, relationId, false);
                return later == null || Revocations.isReadable(roleId, relationId, committedSnapshot, later);
            }

            @Override
            public boolean isWritable(int roleId, int relationId) {
                return later == null
                        || committedSnapshot.findRelation(relationId).stream()
                                .noneMatch(relation ->
                                        Revocations.hasLostRowsOrColumns(roleId, relation, committedSnapshot, later));
            }
        };
    }

    private void checkMinVersion(MetadataSnapshot pinnedSnapshot) {
        long minVersion = session.getSettings().getInteger(Setting.MIN_METADATA_VERSION);
        if (pinnedSnapshot.getVersion() < minVersion) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "the transaction's snapshot has metadata version %d, but min_metadata_version is %d"
                                    .formatted(pinnedSnapshot.getVersion(), minVersion))
                    .withHint("Set min_metadata_version before the first query of a REPEATABLE READ transaction.");
        }
    }

    /** Returns a supplier that gives the result of planner or throws its error. */
    private <T> Supplier<T> tryPlanning(MetadataSnapshot snapshot, Function<SnapshotScope, T> planner) {
        long startNanos = System.nanoTime();
        try {
            return MetadataRepairWait.callWithRetries(session, () -> {
                SnapshotScope candidate = createScope(snapshot);
                T result = planner.apply(candidate);
                return () -> {
                    scope = candidate;
                    return result;
                };
            });
        } catch (NyalaException e) {
            return () -> {
                throw e;
            };
        } finally {
            statement.updateInfo(
                    info -> info.setPlanningNanos(info.getPlanningNanos() + System.nanoTime() - startNanos));
        }
    }

    /** Throws if pinnedSnapshot grants the session anything that has been revoked in currentSnapshot. */
    private void checkPrivilegesUnchanged(MetadataSnapshot pinnedSnapshot, MetadataSnapshot currentSnapshot) {
        if (pinnedSnapshot.getVersion() < currentSnapshot.getVersion()
                && Revocations.hasLostPrivilege(session.getRoleId(), pinnedSnapshot, currentSnapshot)) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of privileges");
        }
    }
}
