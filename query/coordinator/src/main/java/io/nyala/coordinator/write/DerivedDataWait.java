package io.nyala.coordinator.write;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Session;
import io.nyala.metadata.Change;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.DerivedStatusRequest;
import io.nyala.runtime.proto.DerivedStatusResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Delays the acknowledgement of a commit until the rollups and indexes that it has created are built. */
final class DerivedDataWait {
    private static final long MIN_POLL_MILLIS = 5;
    private static final long MAX_POLL_MILLIS = 500;

    /** A worker that answers, but still lacks the commit after this time, is not waited for. */
    private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(60);

    private DerivedDataWait() {}

    static List<CatalogObject> listCreatedObjects(List<Change> changes) {
        List<CatalogObject> objects = new ArrayList<>();
        for (Change change : changes) {
            if (change instanceof Change.CreateObject(CatalogObject object)
                    && (object.kind() == ObjectKind.ROLLUP || object.kind() == ObjectKind.INDEX)) {
                objects.add(object);
            }
        }
        return objects;
    }

    /** The commit of metadataVersion has succeeded, so a cancellation or a timeout only ends the wait. */
    static void waitUntilBuilt(Session session, List<CatalogObject> objects, long metadataVersion) {
        long startNanos = System.nanoTime();
        DerivedStatusRequest request = DerivedStatusRequest.newBuilder()
                .setOmitsRollups(objects.stream().noneMatch(object -> object.kind() == ObjectKind.ROLLUP))
                .setAwaitedVersion(metadataVersion)
                .build();
        try {
            for (long delayMillis = MIN_POLL_MILLIS;
                    !objects.isEmpty();
                    delayMillis = Math.min(2 * delayMillis, MAX_POLL_MILLIS)) {
                DerivedStatusResponse response = session.getCancellation()
                        .awaitResult(session.getServices().derivedData().collectStatuses(request));
                if ((response.getMetadataVersion() >= metadataVersion
                                || System.nanoTime() - startNanos > METADATA_TIMEOUT.toNanos())
                        && objects.stream()
                                .allMatch(object -> getStatus(response, object).getPendingFileCount() == 0)) {
                    objects.forEach(object -> reportCoverage(session, object, getStatus(response, object)));
                    return;
                }
                session.getCancellation()
                        .awaitResult(new CompletableFuture<Boolean>()
                                .completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS));
            }
        } catch (NyalaException e) {
            session.sendNotice(Notice.ofInformation("%s has been created, and its build continues in the background: %s"
                    .formatted(objects.getFirst().formatName(), e.getMessage())));
        }
    }

    private static DerivedStatus getStatus(DerivedStatusResponse response, CatalogObject object) {
        return response.getStatusesByObjectIdOrDefault(object.id(), DerivedStatus.getDefaultInstance());
    }

    private static void reportCoverage(Session session, CatalogObject object, DerivedStatus status) {
        if (status.getCoveredFileCount() < status.getFileCount()
                && !status.getError().isEmpty()) {
            session.sendNotice(Notice.ofInformation(
                    "%s covers %d%% of its files, and queries scan the others; system.%s has the reason"
                            .formatted(
                                    object.formatName(),
                                    100 * status.getCoveredFileCount() / status.getFileCount(),
                                    object.kind() == ObjectKind.ROLLUP ? "rollups" : "indexes")));
        }
    }
}
