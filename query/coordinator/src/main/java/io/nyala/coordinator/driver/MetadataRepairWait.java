package io.nyala.coordinator.driver;

import io.nyala.metadata.blob.CorruptBlobException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Repeats a step of a statement that has met a corrupt metadata file, whose content the worker copies from another node. */
public final class MetadataRepairWait {
    /** Includes the statement's earlier waits for the catalog. */
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

    private static final long RETRY_DELAY_MILLIS = 200;

    private MetadataRepairWait() {}

    /** @param step must have no effect if it fails */
    public static <T> T callWithRetries(QuerySession session, Supplier<T> step) {
        while (true) {
            try {
                return step.get();
            } catch (CorruptBlobException e) {
                if (!awaitRetry(session)) {
                    throw e;
                }
            }
        }
    }

    /** Waits before the next try, or returns false if the statement has waited too long. */
    static boolean awaitRetry(QuerySession session) {
        long startNanos = System.nanoTime();
        if (session.getCatalogCalls().getWaitedNanos() > TIMEOUT_NANOS) {
            return false;
        }
        session.getCancellation()
                .awaitResult(new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
        session.getCatalogCalls().recordWait(System.nanoTime() - startNanos);
        return true;
    }
}
