package io.nyala.testing.simulation.metadata;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.MetadataStorage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A worker's metadata disk. It remembers every content that it has held, so that a restart can find any older copy. */
final class SimulatedDisk implements MetadataStorage {
    private static final int LOG_VERSION_COUNT = 8;

    /** @param log the last versions, which a start replays */
    private record Image(MetadataState state, List<MetadataEditor.Result> log, Map<Marker, String> markers) {}

    private final List<Image> history = new ArrayList<>(List.of(new Image(MetadataState.INITIAL, List.of(), Map.of())));
    private int syncedCount = 1;
    /** A copy of the files, unlike the image of a disk that copy returns. */
    boolean isCopy;

    final List<MetadataState> archivedStates = new ArrayList<>();

    MetadataState getState() {
        return history.getLast().state();
    }

    SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.history.add(history.getLast());
        copy.syncLog();
        return copy;
    }

    void losePower() {
        history.subList(syncedCount, history.size()).clear();
    }

    /** Goes back to an empty disk or to a random older copy. */
    void revertToOlderCopy(RandomGenerator random) {
        syncedCount = random.nextInt(4) == 0 ? 1 : Math.max(1, history.size() - random.nextInt(1, 40));
        losePower();
    }

    @Override
    public Optional<String> readMarker(Marker marker) {
        return Optional.ofNullable(history.getLast().markers().get(marker));
    }

    @Override
    public void writeMarker(Marker marker, String content) {
        editMarkers(markers -> markers.put(marker, content));
        syncLog();
    }

    @Override
    public void deleteMarker(Marker marker) {
        editMarkers(markers -> markers.remove(marker));
    }

    @Override
    public MetadataState loadState(Consumer<MetadataEditor.Result> replayListener) {
        history.getLast().log().forEach(replayListener);
        syncLog();
        return getState();
    }

    @Override
    public boolean isCopy() {
        return isCopy;
    }

    @Override
    public void markOriginal() {
        isCopy = false;
    }

    @Override
    public void appendVersions(List<MetadataEditor.Result> versions) {
        for (MetadataEditor.Result version : versions) {
            List<MetadataEditor.Result> log = new ArrayList<>(history.getLast().log());
            log.add(version);
            appendState(version.state(), log.size() > LOG_VERSION_COUNT ? List.of(version) : log);
        }
    }

    @Override
    public void syncLog() {
        syncedCount = history.size();
    }

    @Override
    public void replaceState(MetadataState state) {
        appendState(state, List.of());
        syncLog();
    }

    @Override
    public void archiveState(MetadataState state) {
        archivedStates.add(state);
    }

    @Override
    public List<String> listArchives() {
        return archivedStates.stream()
                .map(state -> "superseded-" + state.getVersion())
                .toList();
    }

    @Override
    public void storeBlobs(List<Blob> blobs) {}

    @Override
    public void close() {}

    private void appendState(MetadataState state, List<MetadataEditor.Result> log) {
        history.add(new Image(state, log, history.getLast().markers()));
    }

    private void editMarkers(Consumer<Map<Marker, String>> edit) {
        Map<Marker, String> markers = new EnumMap<>(Marker.class);
        markers.putAll(history.getLast().markers());
        edit.accept(markers);
        history.add(new Image(getState(), history.getLast().log(), markers));
    }
}
