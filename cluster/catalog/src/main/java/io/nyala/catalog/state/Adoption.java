package io.nyala.catalog.state;

import com.google.protobuf.ByteString;
import io.nyala.catalog.proto.AdoptionStep;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.proto.JoinedContent;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The log entries that replace one state by another. A root or a blob that exceeds an entry travels as parts, which are
 * blobs too, so that the steps of two interrupted adoptions cannot mix.
 */
public final class Adoption {
    /** Marks the entries with JoinedContent, which an earlier release must refuse instead of skipping. */
    static final int JOINING_FORMAT_VERSION = 3;

    private static final int STEP_BYTES = 4 << 20;

    /** With STEP_BYTES of other blobs, it fits the 31 MiB of a Raft entry. */
    private static final int MAX_WHOLE_BYTES = 24 << 20;

    private final long baseChainHash;
    private final boolean seedsSketches;
    private final Deque<Supplier<AdoptionStep.Builder>> steps = new ArrayDeque<>();

    /**
     * Takes time that grows with the states.
     *
     * @param commonFeatureLevel the highest level that all catalog replicas are known to support
     */
    public Adoption(MetadataState base, MetadataState newState, int commonFeatureLevel) {
        baseChainHash = base.getChainHash();
        // A replica of an earlier release would ignore seeds_sketches, and compute other statistics.
        seedsSketches = Feature.SEEDED_SKETCHES.isEnabledAt(Math.max(commonFeatureLevel, newState.getFeatureLevel()));
        Map<BlobId, Blob> missingBlobs = newState.indexBlobs();
        missingBlobs.keySet().removeAll(base.indexBlobs().keySet());
        List<Blob> batch = new ArrayList<>();
        long batchBytes = 0;
        for (Blob blob : missingBlobs.values()) {
            if (blob.getSizeBytes() > MAX_WHOLE_BYTES) {
                JoinedContent joined = addParts(blob.getBytes());
                steps.add(() -> AdoptionStep.newBuilder().setJoinedBlob(joined));
                continue;
            }
            if (batchBytes >= STEP_BYTES) {
                List<Blob> fullBatch = batch;
                steps.add(() -> createStep(fullBatch));
                batch = new ArrayList<>();
                batchBytes = 0;
            }
            batch.add(blob);
            batchBytes += blob.getSizeBytes();
        }
        List<Blob> lastBatch = batch;
        ByteString root = StateCodec.encodeRoot(newState);
        if (batchBytes + root.size() <= MAX_WHOLE_BYTES) {
            steps.add(() -> createStep(lastBatch).setRoot(root));
        } else {
            JoinedContent joined = addParts(root);
            steps.add(() -> createStep(lastBatch).setJoinedRoot(joined));
        }
    }

    static ByteString joinParts(JoinedContent content, Map<BlobId, Blob> blobs) {
        List<ByteString> parts = new ArrayList<>();
        for (int index = 0; index < content.getPartIdHalvesCount(); index += 2) {
            BlobId partId = new BlobId(content.getPartIdHalves(index), content.getPartIdHalves(index + 1));
            parts.add(Blob.requireBlob(blobs, partId).getBytes());
        }
        return ByteString.copyFrom(parts);
    }

    public boolean hasNextEntry() {
        return !steps.isEmpty();
    }

    /** Only now are the entry's blobs read onto the heap. */
    public CatalogEntry takeNextEntry() {
        AdoptionStep.Builder step =
                steps.remove().get().setBaseChainHash(baseChainHash).setSeedsSketches(seedsSketches);
        return CatalogEntry.newBuilder()
                .setFormatVersion(
                        step.hasJoinedBlob() || step.hasJoinedRoot()
                                ? JOINING_FORMAT_VERSION
                                : CatalogStore.ENTRY_FORMAT_VERSION)
                .setKeepsInitialHashes(true)
                .setAdoption(step)
                .build();
    }

    private JoinedContent addParts(ByteString content) {
        JoinedContent.Builder joined = JoinedContent.newBuilder();
        for (int offset = 0; offset < content.size(); offset += STEP_BYTES) {
            ByteString part = content.substring(offset, Math.min(content.size(), offset + STEP_BYTES));
            BlobId partId = BlobId.computeId(part.asReadOnlyByteBuffer());
            joined.addPartIdHalves(partId.high()).addPartIdHalves(partId.low());
            steps.add(() -> AdoptionStep.newBuilder().addBlobs(part));
        }
        return joined.build();
    }

    private static AdoptionStep.Builder createStep(List<Blob> blobs) {
        return AdoptionStep.newBuilder()
                .addAllBlobs(blobs.stream().map(Blob::getBytes).toList());
    }
}
