package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.legacy.LegacyUndo;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.table.RelationCodec;
import io.nyala.metadata.undo.UndoLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    public static ByteString encodeRoot(MetadataState snapshot) {
        MutableState state = snapshot.content;
        List<BlobId> blobIds = new ArrayList<>();
        snapshot.forEachBlob(blob -> blobIds.add(blob.getId()));
        BinaryWriter out = new BinaryWriter().writeFields(FORMAT_VERSION, blobIds);
        out.writeFields(state.version, state.chainHash, state.epoch, state.definitions.nextObjectId, state.nextWriteId);
        out.writeFields(state.witnesses.names(), state.witnesses.sinceVersion(), state.witnesses.previousNames());
        out.writeFields(
                state.definitions.roles.values(),
                state.definitions.grants,
                state.workerLifecycles,
                state.openWrites,
                state.definitions.schemas.size());
        state.definitions
                .schemas
                .values()
                .forEach(schema -> out.writeFields(schema.id(), schema.name(), schema.ownerId()));
        out.writeFields(state.replicaSets.size());
        state.replicaSets
                .values()
                .forEach(set -> out.writeFields(
                        set.workerNames(),
                        set.modifiedVersion(),
                        Objects.equals(state.replicaSetIdsByWorkers.get(set.workerNames()), set.id())));
        out.writeFields(state.definitions.relations.size());
        state.definitions.relations.values().forEach(relation -> RelationCodec.writeRelation(out, relation));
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
                : Blob.indexBlobs(LegacyUndo.streamCompactDefinitions(base.content.undoLog)
                        .filter(blob -> missingIds.contains(blob.getId()))
                        .toList());
    }

    public static MetadataState decodeRoot(ByteString root, Map<BlobId, Blob> blobs) {
        return decodeRoot(root, blobs, new OmittedDefinitions());
    }

    /** @param omittedDefinitions supplies the definitions of tables that blobs lacks */
    public static MetadataState decodeRoot(
            ByteString root, Map<BlobId, Blob> blobs, OmittedDefinitions omittedDefinitions) {
        BinaryReader in = new BinaryReader(root);
        Iterator<BlobId> blobIds = readBlobIds(in).iterator();
        Supplier<Blob> nextBlob = () -> {
            BlobId blobId = blobIds.next();
            return Optional.ofNullable(blobs.get(blobId))
                    .or(() -> omittedDefinitions.findDefinition(blobId))
                    .orElseGet(() -> Blob.requireBlob(blobs, blobId));
        };
        MutableState state = new MutableState();
        state.version = in.readLong();
        state.undoLog = UndoLog.startAt(state.version);
        state.chainHash = in.readLong();
        state.epoch = in.readLong();
        state.definitions.nextObjectId = in.readInt();
        state.nextWriteId = in.readLong();
        state.witnesses = new WitnessSet(in.readStrings(), in.readLong(), in.readStrings());
        in.readList(in::readRole)
                .forEach(role -> state.definitions.roles = state.definitions.roles.plus(role.id(), role));
        state.definitions.grants =
                state.definitions.grants.plusAll(in.readMap(in::readInt, () -> in.readList(in::readGrant)));
        state.workerLifecycles =
                state.workerLifecycles.plusAll(in.readMap(in::readString, () -> in.readEnum(WorkerLifecycle.class)));
        state.openWrites = state.openWrites.plusAll(in.readMap(in::readLong, in::readNodeIdentity));
        in.readList(() -> new Schema(in.readInt(), in.readString(), in.readInt()))
                .forEach(state.definitions::putSchema);
        readReplicaSets(in, state);
        in.readList(() -> RelationCodec.readRelation(in, nextBlob)).forEach(state.definitions::putRelation);
        state.retirements = state.retirements.plusAll(in.readMap(
                in::readLong,
                () -> new MutableState.Retirement(
                        in.readList(nextBlob),
                        in.readList(() -> new FileDeletion.ReleasedReplicas(in.readInt(), in.readString())))));
        state.commitIds = state.commitIds.withChunks(in.readList(nextBlob));
        state.labels = state.labels.withChunks(in.readList(nextBlob));
        if (!in.isAtEnd()) {
            in.readMap(in::readInt, in::readBytes)
                    .forEach((tag, section) -> RootSections.decodeSection(tag, section, state, blobs));
        }
        return new MetadataState(state);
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

    private static void readReplicaSets(BinaryReader in, MutableState state) {
        int setCount = in.readInt();
        for (int id = 0; id < setCount; id++) {
            ReplicaSet set = new ReplicaSet(id, in.readStrings(), in.readLong());
            state.replicaSets = state.replicaSets.plus(id, set);
            if (in.readBoolean()) {
                state.replicaSetIdsByWorkers = state.replicaSetIdsByWorkers.plus(set.workerNames(), id);
            }
        }
    }
}
