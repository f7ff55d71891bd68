package io.nyala.coordinator.derived;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.optimizer.Rollup;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.DerivedStatusResponse;
import io.nyala.runtime.proto.RollupProposal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the proposals of all coordinators to one worker, and commits the decisions of that worker's RollupAdvisor. Thread-safe. */
final class AdvisorService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdvisorService.class);
    private static final int PROPOSAL_MESSAGE = 173;

    private static final Duration CLEANUP_INTERVAL = Duration.ofMinutes(1);
    /** The definition is part of every start message. */
    private static final int MAX_DEFINITION_BYTES = 8 << 10;

    private final DerivedDataService.Environment environment;
    private final Supplier<CompletableFuture<DerivedStatusResponse>> statusCollector;
    private final boolean isEnabled;
    private final RollupAdvisor advisor = new RollupAdvisor(System::nanoTime);
    private final Registration cleanupTimer;

    /** @param isEnabled if false, the service drops all automatic rollups */
    AdvisorService(
            DerivedDataService.Environment environment,
            Supplier<CompletableFuture<DerivedStatusResponse>> statusCollector,
            boolean isEnabled) {
        this.environment = environment;
        this.statusCollector = statusCollector;
        this.isEnabled = isEnabled;
        cleanupTimer = environment
                .transport()
                .getControlLoop()
                .scheduleRepeating(CLEANUP_INTERVAL, () -> runInBackground(this::dropObsoleteRollups));
        environment.transport().registerHandler(PROPOSAL_MESSAGE, message -> {
            RollupProposal proposal = Payloads.parse(RollupProposal.parser(), message.getPayload());

            runInBackground(() -> handleProposal(proposal));
        });
    }

    boolean isEnabled() {
        return isEnabled;
    }

    /** Does not block. The proposal may be lost. */
    void sendProposal(Rollup rollup, long cpuNanos) {
        RollupProposal proposal = RollupProposal.newBuilder()
                .setDefinition(AutomaticRollups.encodeDefinition(rollup))
                .setTableId((int) rollup.definition().source().tableId())
                .setCpuNanos(cpuNanos)
                .build();
        if (proposal.getDefinition().size() <= MAX_DEFINITION_BYTES) {
            findRemoteAdvisor()
                    .ifPresentOrElse(
                            worker -> worker.getConnection(environment.transport(), Lane.CONTROL)
                                    .send(PROPOSAL_MESSAGE, proposal),
                            () -> runInBackground(() -> handleProposal(proposal)));
        }
    }

    @Override
    public void close() {
        cleanupTimer.close();
    }

    Optional<WorkerInfo> findRemoteAdvisor() {
        return environment
                .replicas()
                .getMaintenanceView(environment.membership().getView())
                .getAvailableWorkers()
                .stream()
                .max(Comparator.comparing(WorkerInfo::name))
                .filter(worker -> !worker.name()
                        .equals(environment.transport().getLocalIdentity().name()));
    }

    private void handleProposal(RollupProposal proposal) {
        MetadataService metadata = environment.metadata();
        if (isEnabled && advisor.recordProposal(proposal, metadata.getSnapshot())) {
            commitChange(new Change.CreateObject(new CatalogObject(
                    metadata.allocateObjectId(),
                    ObjectKind.ROLLUP,
                    proposal.getTableId(),
                    RollupAdvisor.getName(proposal),
                    0,
                    List.of(),
                    proposal.getDefinition())));
        }
    }

    private void dropObsoleteRollups() {
        MetadataSnapshot snapshot = environment.metadata().getSnapshot();
        List<CatalogObject> rollups = findRemoteAdvisor().isPresent() ? List.of() : RollupAdvisor.listRollups(snapshot);
        if (isEnabled && !rollups.isEmpty()) {
            DerivedStatusResponse statuses = Futures.awaitResult(statusCollector.get());
            rollups = advisor.findObsoleteRollups(
                    snapshot,
                    rollup -> statuses.getStatusesByObjectIdOrDefault(rollup.id(), DerivedStatus.getDefaultInstance()));
        }
        rollups.forEach(rollup -> commitChange(new Change.DropObject(rollup.id())));
    }

    private void commitChange(Change change) {
        environment.metadata().commitChanges(List.of(change), List.of(), true);
    }

    private static void runInBackground(Runnable action) {
        Thread.startVirtualThread(() -> {
            try {
                action.run();
            } catch (NyalaException e) {
                LOG.info("Cannot change the automatic rollups: {}", e.getMessage());
            }
        });
    }
}
