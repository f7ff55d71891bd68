package io.nyala.metadata.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds deletion records until storage listens and the local metadata has caught up, so that a record which is replayed after a
 * restart is checked against the current replica sets. Thread-safe.
 */
final class DeletionQueue {
    private static final int MAX_HELD_COUNT = 100_000;

    @GuardedBy("this")
    private final Queue<FileDeletion> heldDeletions = new ArrayDeque<>();

    @GuardedBy("this")
    private @Nullable Consumer<FileDeletion> listener;

    @GuardedBy("this")
    private @Nullable Supplier<MetadataState> stateSource;

    /** Beyond MAX_HELD_COUNT records are dropped, which leaves unused files on the disk and loses nothing. */
    synchronized void addDeletions(List<FileDeletion> deletions) {
        if (heldDeletions.size() < MAX_HELD_COUNT) {
            heldDeletions.addAll(deletions);
        }
        deliverDeletions();
    }

    /** Call when the local metadata leaves its history, whose aborts the new one may lack. */
    synchronized void discardHeldDeletions() {
        heldDeletions.clear();
    }

    synchronized void setListener(Consumer<FileDeletion> newListener) {
        listener = newListener;
        deliverDeletions();
    }

    synchronized void markCaughtUp(Supplier<MetadataState> currentState) {
        stateSource = currentState;
        deliverDeletions();
    }

    @GuardedBy("this")
    private void deliverDeletions() {
        while (listener != null && stateSource != null && !heldDeletions.isEmpty()) {
            FileDeletion deletion = heldDeletions.remove();
            boolean rejoined = deletion instanceof FileDeletion.ReleasedReplicas(int replicaSetId, String workerName)
                    && stateSource
                            .get()
                            .getReplicaSet(replicaSetId)
                            .workerNames()
                            .contains(workerName);
            if (!rejoined) {
                listener.accept(deletion);
            }
        }
    }
}
