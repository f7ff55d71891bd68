package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Encodes the root of a state: everything except the content of its blobs, which it names by id. Equal states have
 * equal roots, so a node that has the root can tell which blobs it lacks. Version 2 is version 1 followed by RootSections.
 */
public final class StateCodec {
    private static final int FORMAT_VERSION = 2;

    private StateCodec() {}

    public static ByteString encodeRoot(MetadataState state) {
        List<BlobId> blobIds = new ArrayList<>();
        state.forEachBlob(blob -> blobIds.add(blob.getId()));
        BinaryWriter out = new BinaryWriter().writeFields(FORMAT_VERSION, blobIds);
        out.writeFields(state.version, state.chainHash, state.epoch, state.nextObjectId, state.nextWriteId);
        out.writeFields(state.witnesses.names(), state.witnesses.sinceVersion(), state.witnesses.previousNames());
        out.writeFields(
                state.roles.values(), state.grants, state.workerLifecycles, state.openWrites, state.schemas.size());
        state.schemas.values().forEach(schema -> out.writeFields(schema.id(), schema.name(), schema.ownerId()));
        out.writeFields(state.replicaSets.size());
        state.replicaSets
                .values()
                .forEach(set -> out.writeFields(
                        set.workerNames(),
                        set.modifiedVersion(),
                        Objects.equals(state.replicaSetIdsByWorkers.get(set.workerNames()), set.id())));
        out.writeFields(state.relations.size());
        state.relations.values().forEach(relation -> writeRelation(out, relation));
        out.writeFields(state.retirements.size());
        state.retirements.forEach((version, retirement) -> {
            out.writeFields(
                    version,
                    retirement.manifests().size(),
                    retirement.replicas().size());
            retirement.replicas().forEach(released -> out.writeFields(released.replicaSetId(), released.workerName()));
        });
        return out.writeFields(
                        state.commitIds.chunks().size(),
                        state.labels.chunks().size(),
                        RootSections.encodeSections(state))
                .toBytes();
    }

    /** Returns the ids of the blobs that decodeRoot asks for, in the order of MetadataState.forEachBlob. */
    public static List<BlobId> readBlobIds(ByteString root) {
        return readBlobIds(new BinaryReader(root));
    }

    /**
     * Returns the blobs of root that blobs lacks, and that are a definition in the undo log of base without its comments. The
     * writer of an adoption may have had that form in its undo log. See journal/bugs/commit-35-adoption-lacks-undo-blob.md.
     */
    public static Map<BlobId, Blob> deriveUndoBlobs(ByteString root, Map<BlobId, Blob> blobs, MetadataState base) {
        Set<BlobId> missingIds = readBlobIds(root).stream()
                .filter(blobId -> !blobs.containsKey(blobId))
                .collect(Collectors.toSet());
        return missingIds.isEmpty()
                ? Map.of()
                : Blob.indexBlobs(base.undoLog.entriesByVersion().values().stream()
                        .flatMap(List::stream)
                        .filter(entry -> entry.kind() == UndoLog.Kind.COLUMNS_CHANGED)
                        .map(entry -> TableDefinition.decode(entry.blobs().getFirst())
                                .withoutComments()
                                .encode())
                        .filter(blob -> missingIds.contains(blob.getId()))
                        .toList());
    }

    public static MetadataState decodeRoot(ByteString root, Map<BlobId, Blob> blobs) {
        BinaryReader in = new BinaryReader(root);
        Iterator<BlobId> blobIds = readBlobIds(in).iterator();
        Supplier<Blob> nextBlob = () -> Blob.requireBlob(blobs, blobIds.next());
        MetadataState state = new MetadataState();
        state.version = in.readLong();
        state.undoLog = UndoLog.startAt(state.version);
        state.chainHash = in.readLong();
        state.epoch = in.readLong();
        state.nextObjectId = in.readInt();
        state.nextWriteId = in.readLong();
        state.witnesses = new WitnessSet(in.readStrings(), in.readLong(), in.readStrings());
        in.readList(in::readRole).forEach(role -> state.roles = state.roles.plus(role.id(), role));
        state.grants = state.grants.plusAll(in.readMap(in::readInt, () -> in.readList(in::readGrant)));
        state.workerLifecycles =
                state.workerLifecycles.plusAll(in.readMap(in::readString, () -> in.readEnum(WorkerLifecycle.class)));
        state.openWrites = state.openWrites.plusAll(in.readMap(in::readLong, in::readNodeIdentity));
        in.readList(() -> new Schema(in.readInt(), in.readString(), in.readInt()))
                .forEach(state::putSchema);
        readReplicaSets(in, state);
        in.readList(() -> readRelation(in, nextBlob)).forEach(state::putRelation);
        state.retirements = state.retirements.plusAll(in.readMap(
                in::readLong,
                () -> new MetadataState.Retirement(
                        in.readList(nextBlob),
                        in.readList(() -> new FileDeletion.ReleasedReplicas(in.readInt(), in.readString())))));
        state.commitIds = state.commitIds.withChunks(in.readList(nextBlob));
        state.labels = state.labels.withChunks(in.readList(nextBlob));
        if (!in.isAtEnd()) {
            in.readMap(in::readInt, in::readBytes)
                    .forEach((tag, section) -> RootSections.decodeSection(tag, section, state, blobs));
        }
        return state;
    }

    private static List<BlobId> readBlobIds(BinaryReader in) {
        int formatVersion = in.readInt();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "metadata has format version " + formatVersion + ", but this release reads versions 1 to "
                            + FORMAT_VERSION);
        }
        return in.readList(in::readBlobId);
    }

    private static void readReplicaSets(BinaryReader in, MetadataState state) {
        int setCount = in.readInt();
        for (int id = 0; id < setCount; id++) {
            ReplicaSet set = new ReplicaSet(id, in.readStrings(), in.readLong());
            state.replicaSets = state.replicaSets.plus(id, set);
            if (in.readBoolean()) {
                state.replicaSetIdsByWorkers = state.replicaSetIdsByWorkers.plus(set.workerNames(), id);
            }
        }
    }

    static void writeRelation(BinaryWriter out, Relation relation) {
        out.writeFields(relation.getId(), relation.getSchemaId(), relation.getName(), relation.getOwnerId());
        if (relation instanceof TableState table) {
            ManifestList manifests = table.manifestList;
            out.writeFields(
                    true,
                    table.mappingBlobs.size(),
                    manifests.blobs().size(),
                    manifests.fileCount(),
                    manifests.rowCount(),
                    manifests.sizeBytes());
        } else {
            out.writeFields(false, ((ViewMetadata) relation).getDefinition());
        }
    }

    static Relation readRelation(BinaryReader in, Supplier<Blob> nextBlob) {
        RelationHeader header = new RelationHeader(in.readInt(), in.readInt(), in.readString(), in.readInt());
        boolean isTable = in.readBoolean();
        return isTable
                ? new TableState(
                        header,
                        nextBlob.get(),
                        in.readList(nextBlob),
                        new ManifestList(in.readList(nextBlob), in.readLong(), in.readLong(), in.readLong()))
                : new ViewMetadata(header, in.readViewDefinition());
    }
}
