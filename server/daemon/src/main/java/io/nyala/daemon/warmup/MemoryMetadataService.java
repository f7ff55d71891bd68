package io.nyala.daemon.warmup;

import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeIdentity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The metadata of the warm-up's private tables, which no other node sees and nothing stores. */
final class MemoryMetadataService implements MetadataService {
    private static final int FIRST_ID = 100_000;

    private final AtomicInteger lastId = new AtomicInteger(FIRST_ID);
    private volatile MetadataState state;

    /** @param scramVerifier that of the role admin, or null if it needs no login */
    MemoryMetadataService(@Nullable String scramVerifier) {
        state = MetadataState.INITIAL.withUncommitted(MetadataState.createBootstrapChanges("admin", scramVerifier));
    }

    @Override
    public MetadataSnapshot getSnapshot() {
        return state;
    }

    @Override
    public CompletableFuture<MetadataSnapshot> getFencedSnapshot(long minVersion, boolean allowStale) {
        return CompletableFuture.completedFuture(getSnapshot());
    }

    @Override
    public void addSnapshotListener(Consumer<MetadataSnapshot> listener) {}

    @Override
    public void setDeletionListener(Consumer<FileDeletion> listener) {}

    @Override
    public int allocateObjectId(Duration timeout) {
        return lastId.incrementAndGet();
    }

    @Override
    public CompletableFuture<Void> waitUntilDurable(MetadataSnapshot snapshot) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized long beginWrite(boolean sync, boolean isTemporary, Duration timeout) {
        commitChanges(List.of(new Operation.BeginWrite(new NodeIdentity("warm-up", 0))), List.of(), false);
        return state.getNextWriteId() - 1;
    }

    @Override
    public synchronized CommitResult commitChanges(
            List<? extends Change> changes, List<Long> writeIds, boolean sync, Duration timeout) {
        MetadataEditor editor = new MetadataEditor(state);
        changes.forEach(editor::applyChange);
        writeIds.forEach(writeId -> editor.applyChange(new Operation.CloseWrite(writeId)));
        state = editor.finish().state();
        return new CommitResult(state.getVersion(), false);
    }

    @Override
    public void abortWrite(long writeId) {}
}
