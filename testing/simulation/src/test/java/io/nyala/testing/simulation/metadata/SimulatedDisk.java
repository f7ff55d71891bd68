package io.nyala.testing.simulation.metadata;

import io.nyala.metadata.codec.Blob;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.ReplicaStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A worker's metadata disk. It remembers every state that it has held, so that a restart can find any older copy. */
final class SimulatedDisk implements ReplicaStorage {
    private final List<MetadataState> history = new ArrayList<>(List.of(MetadataState.INITIAL));
    private int syncedCount = 1;

    void losePower() {
        history.subList(syncedCount, history.size()).clear();
    }

    /** Goes back to an empty disk or to a random older copy. */
    void revertToOlderCopy(RandomGenerator random) {
        syncedCount = random.nextInt(4) == 0 ? 1 : Math.max(1, history.size() - random.nextInt(1, 40));
        losePower();
    }

    @Override
    public MetadataState loadState(Consumer<MetadataEditor.Result> replayListener) {
        syncLog();
        return history.getLast();
    }

    @Override
    public void appendVersions(List<MetadataEditor.Result> versions) {
        versions.forEach(version -> history.add(version.state()));
    }

    @Override
    public void syncLog() {
        syncedCount = history.size();
    }

    @Override
    public void replaceState(MetadataState state) {
        history.add(state);
        syncLog();
    }

    @Override
    public void storeBlobs(List<Blob> blobs) {}

    @Override
    public void close() {}
}
