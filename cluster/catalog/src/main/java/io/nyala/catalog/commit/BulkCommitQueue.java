package io.nyala.catalog.commit;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Admits a few bulk commits at a time, in the order of their requests. The others wait on their workers, where they
 * take neither the catalog's heap nor its processors. Confined to the control loop.
 */
final class BulkCommitQueue {
    private static final int MAX_ADMITTED_COUNT = 4;
    private static final int ANSWER_TICK_COUNT = 10;

    /** Frees the admission or the position of a worker that has stopped. */
    private static final int EXPIRY_TICK_COUNT = 50;

    private final long maxAdmittedBytes;
    private final Map<Long, Entry> entriesByCommitId = new LinkedHashMap<>();
    private long tickCount;

    private static final class Entry {
        final int sizeBytes;
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        long requestTick;
        boolean running;

        Entry(int sizeBytes) {
            this.sizeBytes = sizeBytes;
        }
    }

    /** @param maxAdmittedBytes bounds the admitted commits together; a larger one is admitted alone */
    BulkCommitQueue(long maxAdmittedBytes) {
        this.maxAdmittedBytes = maxAdmittedBytes;
    }

    /** Completes with true once the commit is admitted, or with false after ANSWER_TICK_COUNT ticks. */
    CompletableFuture<Boolean> requestAdmission(long commitId, int sizeBytes) {
        Entry entry = entriesByCommitId.computeIfAbsent(commitId, _ -> new Entry(sizeBytes));
        entry.requestTick = tickCount;
        if (entry.answer.isDone()) {
            entry.answer = new CompletableFuture<>();
        }
        admitEntries();
        return entry.answer;
    }

    /** Call when the commit arrives. It keeps its admission until finishCommit. */
    void startCommit(long commitId) {
        Entry entry = entriesByCommitId.get(commitId);
        if (entry != null) {
            entry.running = true;
        }
    }

    void finishCommit(long commitId) {
        if (entriesByCommitId.remove(commitId) != null) {
            admitEntries();
        }
    }

    void handleTick() {
        tickCount++;
        entriesByCommitId.values().stream()
                .filter(entry -> tickCount - entry.requestTick >= ANSWER_TICK_COUNT)
                .forEach(entry -> entry.answer.complete(false));
        entriesByCommitId
                .values()
                .removeIf(entry -> !entry.running && tickCount - entry.requestTick >= EXPIRY_TICK_COUNT);
        admitEntries();
    }

    private void admitEntries() {
        int admittedCount = 0;
        long admittedBytes = 0;
        for (Entry entry : entriesByCommitId.values()) {
            admittedBytes += entry.sizeBytes;
            if (++admittedCount > MAX_ADMITTED_COUNT || (admittedCount > 1 && admittedBytes > maxAdmittedBytes)) {
                return;
            }
            entry.answer.complete(true);
        }
    }
}
