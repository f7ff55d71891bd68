package io.nyala.metadata.store;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A whole state in one pack file, whose first blob is the root: a backup, or the seed of a new catalog. */
public final class StateArchive {
    private StateArchive() {}

    public static void writeArchive(Path file, MetadataState state) throws IOException {
        List<Blob> blobs = new ArrayList<>(List.of(new Blob(StateCodec.encodeRoot(state))));
        blobs.addAll(state.indexBlobs().values());
        PackFile.write(file, blobs);
    }

    public static MetadataState readArchive(Path file) throws IOException {
        List<Blob> blobs = PackFile.open(file).readBlobs();
        return StateCodec.decodeRoot(blobs.getFirst().getBytes(), Blob.indexBlobs(blobs));
    }
}
