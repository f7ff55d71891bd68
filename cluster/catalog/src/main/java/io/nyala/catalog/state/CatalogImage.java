package io.nyala.catalog.state;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.metadata.store.PackFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.pcollections.TreePMap;

/** Everything that a catalog replica has applied, as one immutable value that can be written while commits go on. */
public final class CatalogImage {
    public static final CatalogImage EMPTY = new CatalogImage(MetadataState.INITIAL, SketchStore.EMPTY);

    final MetadataState state;
    final SketchStore sketches;

    CatalogImage(MetadataState state, SketchStore sketches) {
        this.state = state;
        this.sketches = sketches;
    }

    public static CatalogImage readImage(Path file) throws IOException {
        List<Blob> blobs = PackFile.open(file).readBlobs();
        Map<BlobId, Blob> blobsById = Blob.indexBlobs(blobs);
        BinaryReader index = new BinaryReader(blobs.get(1).getContent());
        Map<Integer, Blob> sketches =
                index.readMap(index::readInt, () -> Blob.requireBlob(blobsById, index.readBlobId()));
        return new CatalogImage(
                StateCodec.decodeRoot(blobs.getFirst().getBytes(), blobsById),
                new SketchStore(TreePMap.from(sketches)));
    }

    /** Writes a StateArchive whose second blob is the index of the sketches, and moves all blobs off the heap. */
    public void writeImage(Path file) throws IOException {
        Map<Integer, BlobId> sketchIds = new TreeMap<>();
        sketches.sketchesByTableId().forEach((tableId, blob) -> sketchIds.put(tableId, blob.getId()));
        List<Blob> references = new ArrayList<>();
        forEachBlob(references::add);
        Map<BlobId, Blob> distinctBlobs = Blob.indexBlobs(references);
        List<Blob> blobs = new ArrayList<>(List.of(
                new Blob(StateCodec.encodeRoot(state)),
                new Blob(new BinaryWriter().writeFields(sketchIds).toBytes())));
        blobs.addAll(distinctBlobs.values());
        PackFile.write(file, blobs);
        references.forEach(blob -> blob.moveTo(Blob.requireBlob(distinctBlobs, blob.getId())));
    }

    void forEachBlob(Consumer<Blob> action) {
        sketches.sketchesByTableId().values().forEach(action);
        state.forEachBlob(action);
    }
}
