package io.nyala.metadata.store;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A worker's persistent copy of the metadata. Except for storeBlobs, calls come from one thread at a time. */
public interface MetadataStorage extends Closeable {
    /** A durable fact about the stored state. */
    enum Marker {
        /** The state began on an empty disk and has not caught up since, so it counts as an empty disk in a recovery. */
        INCOMPLETE,
        /** The state has commits that the cluster's history lacks. The content is the message for the operator. */
        FORKED
    }

    Optional<String> readMarker(Marker marker) throws IOException;

    void writeMarker(Marker marker, String content) throws IOException;

    void deleteMarker(Marker marker) throws IOException;

    /**
     * Returns the last stored state, or MetadataState.INITIAL if there is none or it is damaged, and passes each delta
     * that it replays to replayListener. The returned state is durable.
     */
    MetadataState loadState(Consumer<MetadataEditor.Result> replayListener) throws IOException;

    /** Whether loadState has found a copy of the directory that this worker last used, until markOriginal. Thread-safe. */
    boolean isCopy();

    void markOriginal() throws IOException;

    /** Appends consecutive versions. They are durable after the next syncLog. */
    void appendVersions(List<MetadataEditor.Result> versions) throws IOException;

    void syncLog() throws IOException;

    /** Replaces all content with state, durably. This also recovers from a failed append. */
    void replaceState(MetadataState state) throws IOException;

    /** Keeps state until an operator deletes it. Call before replaceState with a history that lacks its last commits. */
    void archiveState(MetadataState state) throws IOException;

    /** Returns the file names of the archives, as of loadState and archiveState. Thread-safe. */
    List<String> listArchives();

    /** Moves blobs from the heap to the disk ahead of the replaceState that uses them. */
    void storeBlobs(List<Blob> blobs) throws IOException;
}
