package io.nyala.coordinator.derived;

import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.common.ServiceSteps;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.DerivedStatusResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the passes of one PartBuilder over the catalog's objects on a thread of its own. Thread-safe. */
final class BuildLoop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BuildLoop.class);
    private static final Duration MAX_PASS_INTERVAL = Duration.ofSeconds(1);

    private final MetadataService metadata;
    private final PartBuilder builder;
    private final Duration minPassInterval;
    private final Semaphore wakeups = new Semaphore(0);
    private volatile DerivedStatusResponse statuses = DerivedStatusResponse.getDefaultInstance();
    private volatile CompletableFuture<Boolean> nextPass = new CompletableFuture<>();
    private volatile boolean isClosed;

    /** Builds and deletes one kind of a worker's derived data. Confined to the thread of its BuildLoop. */
    interface PartBuilder {
        /** Does a bounded amount of work. Returns the state of each set of object, or none if it has no data of this kind. */
        List<DerivedStatus> updateObject(MetadataSnapshot snapshot, CatalogObject object) throws IOException;

        /** Deletes the data of the objects that the pass has not updated, and returns whether the next pass has work at once. */
        boolean finishPass() throws IOException;

        /** Whether a build continues between the passes. */
        default boolean hasRunningBuild() {
            return false;
        }
    }

    /** @param minPassInterval bounds the rate of the passes that requestPass starts */
    BuildLoop(MetadataService metadata, PartBuilder builder, Duration minPassInterval) {
        this.metadata = metadata;
        this.builder = builder;
        this.minPassInterval = minPassInterval;
    }

    void startThread() {
        Thread.ofVirtual().name("derived-data").start(FatalErrors.wrapEssential(this::runPasses));
    }

    /** The result tells whether work is pending after a pass that starts after this call. */
    CompletableFuture<Boolean> requestPass() {
        CompletableFuture<Boolean> pass = nextPass;
        wakeups.release();
        return pass;
    }

    /** Returns the result of the last pass, and starts the next one at once if the metadata has changed since. */
    DerivedStatusResponse pollStatuses() {
        if (statuses.getMetadataVersion() != metadata.getSnapshot().getVersion()) {
            wakeups.release();
        }
        return statuses;
    }

    @Override
    public void close() {
        isClosed = true;
        wakeups.release();
    }

    private void runPasses() {
        try {
            while (!isClosed) {
                wakeups.drainPermits();
                CompletableFuture<Boolean> pass = nextPass;
                nextPass = new CompletableFuture<>();
                boolean hasBacklog = runPass(metadata.getSnapshot());
                pass.complete(hasBacklog || builder.hasRunningBuild());
                if (!hasBacklog) {
                    Thread.sleep(minPassInterval);
                    boolean _ = wakeups.tryAcquire(MAX_PASS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean runPass(MetadataSnapshot snapshot) {
        DerivedStatusResponse.Builder response =
                DerivedStatusResponse.newBuilder().setMetadataVersion(snapshot.getVersion());
        boolean hasBacklog = ServiceSteps.callStep(
                () -> {
                    for (CatalogObject object :
                            snapshot.getObjects().getObjectsById().values()) {
                        updateObject(snapshot, object).stream()
                                .reduce(DerivedDataService::addStatuses)
                                .ifPresent(status -> response.putStatusesByObjectId(object.id(), status));
                    }
                    // Before its first metadata, a worker would delete everything.
                    return snapshot.getVersion() > 0 && !isClosed && builder.finishPass();
                },
                failure -> {
                    LOG.warn("Cannot maintain rollups and indexes: {}", failure.toString());
                    return false;
                });
        statuses = response.build();
        return hasBacklog;
    }

    private List<DerivedStatus> updateObject(MetadataSnapshot snapshot, CatalogObject object) {
        return ServiceSteps.callStep(
                () -> isClosed ? List.of() : builder.updateObject(snapshot, object),
                failure -> List.of(DerivedStatus.newBuilder()
                        .setError(
                                failure instanceof IOException
                                        ? "cannot write: " + failure.getMessage()
                                        : "cannot build: "
                                                + NyalaException.from(failure).getMessage())
                        .build()));
    }
}
