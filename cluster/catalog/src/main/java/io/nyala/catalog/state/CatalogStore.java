package io.nyala.catalog.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nyala.catalog.proto.AdoptionStep;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.OmittedDefinitions;
import io.nyala.metadata.state.StateCodec;
import io.nyala.topic.TopicLog;
import io.nyala.topic.TopicSnapshot;
import io.nyala.topic.TopicSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine of the catalog, without consensus or I/O: it applies committed entries, and is the source
 * of the metadata topic. One thread applies; the other methods are thread-safe.
 */
public final class CatalogStore implements TopicSource {
    /** An entry of version 1 is decided at FeatureLevel.INITIAL, and one of a later version at the level of the state. */
    public static final int ENTRY_FORMAT_VERSION = 2;

    private static final long RETAINED_LOG_BYTES = 32 << 20;

    private final TopicLog log = new TopicLog(0, RETAINED_LOG_BYTES);
    private final Map<BlobId, Blob> adoptedBlobs = new HashMap<>();
    private final OmittedDefinitions omittedDefinitions = new OmittedDefinitions();
    private volatile CatalogImage image = CatalogImage.EMPTY;
    private volatile Consumer<List<Blob>> versionListener = _ -> {};

    /**
     * The entries of version 1 as release 6b86ebf replayed them, with another hash of arrays. The first later entry tells
     * whether the cluster has continued from that state. See journal/bugs/operations-22-replay-of-array-partition-keys.md.
     */
    private @Nullable CatalogStore rehashedStore;

    public static CatalogEntry createEntry(CommitRequest request, int formatVersion) {
        return CatalogEntry.newBuilder()
                .setFormatVersion(formatVersion)
                .setKeepsInitialHashes(true)
                .setCommit(request.toByteString())
                .build();
    }

    /**
     * The entry that raises the feature level has that level as its format version. A replica that lacks the level then stops at
     * it, whereas it would reject an unknown operation and go on with another history.
     */
    public static CatalogEntry createEntry(List<? extends Change> operations) {
        return createEntry(
                CommitRequest.newBuilder()
                        .setChanges(ChangeWriter.encodeChanges(operations))
                        .build(),
                operations.stream()
                        .mapToInt(
                                operation -> operation instanceof Operation.RaiseFeatureLevel raise ? raise.level() : 0)
                        // The builds whose highest level is 4 read no later version.
                        .map(level -> level == 4 ? Adoption.JOINING_FORMAT_VERSION : level)
                        .reduce(ENTRY_FORMAT_VERSION, Math::max));
    }

    /** listener is called on the applying thread after each new version, with the external manifests of its delta. */
    public void setVersionListener(Consumer<List<Blob>> listener) {
        versionListener = listener;
    }

    public MetadataState getState() {
        return image.state;
    }

    /** Passes each blob that the state, the sketches or a running adoption holds. Call on the applying thread. */
    public void forEachBlob(Consumer<Blob> action) {
        image.forEachBlob(action);
        adoptedBlobs.values().forEach(action);
        if (rehashedStore != null) {
            rehashedStore.forEachBlob(action);
        }
    }

    /** Whether a read has found a file with blobs of the state or the sketches to be corrupt. */
    public boolean hasBlobInCorruptFile() {
        return Blob.hasBlobInCorruptFile(image::forEachBlob);
    }

    /** Returns null while an image would lack the blobs of an adoption, rehashedStore or omittedDefinitions. Call on the applying thread. */
    public @Nullable CatalogImage findImage() {
        return adoptedBlobs.isEmpty() && rehashedStore == null && omittedDefinitions.isEmpty() ? image : null;
    }

    public void resetTo(CatalogImage newImage) {
        rehashedStore = null;
        replaceImage(newImage);
    }

    private void replaceImage(CatalogImage newImage) {
        adoptedBlobs.clear();
        synchronized (this) {
            image = newImage;
            log.resetTo(newImage.state.getVersion());
        }
        versionListener.accept(List.of());
    }

    public CommitResponse applyEntry(CatalogEntry entry) throws InvalidProtocolBufferException {
        if (entry.getFormatVersion() < 1 || entry.getFormatVersion() > FeatureLevel.SUPPORTED) {
            throw new InvalidProtocolBufferException("a catalog log entry has format version "
                    + entry.getFormatVersion() + ", but this release reads versions 1 to " + FeatureLevel.SUPPORTED
                    + ": the cluster needs a later release");
        }
        boolean isInitial = entry.getFormatVersion() == 1;
        if (isInitial) {
            if (rehashedStore == null) {
                rehashedStore = new CatalogStore();
                rehashedStore.resetTo(image);
            }
            rehashedStore.applyBody(entry, false);
        } else if (rehashedStore != null && !entry.getKeepsInitialHashes()) {
            resetTo(rehashedStore.image);
        } else {
            rehashedStore = null;
        }
        return applyBody(entry, isInitial);
    }

    private CommitResponse applyBody(CatalogEntry entry, boolean usesInitialHashes)
            throws InvalidProtocolBufferException {
        if (entry.hasAdoption()) {
            applyAdoptionStep(entry.getAdoption());
            return CommitResponse.getDefaultInstance();
        }
        int featureLevel = entry.getFormatVersion() == 1 ? FeatureLevel.INITIAL : image.state.getFeatureLevel();
        CommitRequest request = CommitRequest.parseFrom(entry.getCommit());
        CommitProcessor.Outcome outcome = new CommitProcessor(
                        image.state, image.sketches, featureLevel, usesInitialHashes, request)
                .processCommit();
        MetadataEditor.Result version = outcome.version();
        if (version != null) {
            omittedDefinitions.recordCommit(
                    image.state, version.state(), featureLevel, () -> ChangeReader.decodeChanges(request.getChanges()));
            adoptedBlobs.clear();
            synchronized (this) {
                image = new CatalogImage(version.state(), outcome.sketches());
                log.appendDelta(version.delta().bytes());
            }
            versionListener.accept(version.delta().externalBlobs());
        }
        return outcome.response();
    }

    /** Returns the chain hash of this history at version, if the retained log reaches that far. */
    public synchronized OptionalLong findChainHash(long version) {
        return version == image.state.getVersion()
                ? OptionalLong.of(image.state.getChainHash())
                : log.readDeltasAfter(version, 1).stream()
                        .mapToLong(Delta::readPreviousHash)
                        .findFirst();
    }

    @Override
    public long getEpoch() {
        return 0;
    }

    @Override
    public TopicLog getLog() {
        return log;
    }

    @Override
    public TopicSnapshot getSnapshot() {
        return new TopicSnapshot(getState().getVersion(), ByteString.EMPTY);
    }

    private void applyAdoptionStep(AdoptionStep step) {
        if (step.getBaseChainHash() != image.state.getChainHash()) {
            return;
        }
        adoptedBlobs.putAll(
                Blob.indexBlobs(step.getBlobsList().stream().map(Blob::new).toList()));
        if (step.hasJoinedBlob()) {
            Blob joined = new Blob(Adoption.joinParts(step.getJoinedBlob(), adoptedBlobs));
            adoptedBlobs.put(joined.getId(), joined);
        }
        ByteString root =
                step.hasJoinedRoot() ? Adoption.joinParts(step.getJoinedRoot(), adoptedBlobs) : step.getRoot();
        if (!root.isEmpty()) {
            adoptedBlobs.putAll(image.state.indexBlobs());
            adoptedBlobs.putAll(StateCodec.deriveUndoBlobs(root, adoptedBlobs, image.state));
            MetadataState state = StateCodec.decodeRoot(root, adoptedBlobs, omittedDefinitions);
            SketchStore sketches = image.sketches.retainTables(state);
            replaceImage(new CatalogImage(state, step.getSeedsSketches() ? sketches.seedSketches(state) : sketches));
        }
    }
}
