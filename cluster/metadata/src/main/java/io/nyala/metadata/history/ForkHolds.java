package io.nyala.metadata.history;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.state.MetadataState;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The workers that have, or may return with, another history. Until an operator has chosen between the histories, no
 * worker deletes a file that the other one may name.
 *
 * @param endWriteIdsByWorker the write id below which files are kept, by worker name
 */
public record ForkHolds(SortedMap<String, Long> endWriteIdsByWorker) {
    public static ForkHolds readFrom(MetadataSnapshot snapshot) {
        ByteString bytes = snapshot.getClusterExtensions().getValue(Extension.CLUSTER_FORK_HOLDS);
        BinaryReader in = new BinaryReader(bytes);
        return new ForkHolds(
                bytes.isEmpty() ? new TreeMap<>() : new TreeMap<>(in.readMap(in::readString, in::readLong)));
    }

    /** Returns the change that makes workerNames the held workers of state, or empty if they are. */
    public static Optional<Change> createChange(MetadataState state, Set<String> workerNames) {
        ForkHolds current = readFrom(state);
        if (current.getWorkerNames().equals(workerNames)) {
            return Optional.empty();
        }
        SortedMap<String, Long> endWriteIds = new TreeMap<>();
        workerNames.forEach(
                name -> endWriteIds.put(name, current.endWriteIdsByWorker.getOrDefault(name, state.getNextWriteId())));
        return Optional.of(new Change.SetExtension(
                Change.SetExtension.CLUSTER_ID,
                Extension.CLUSTER_FORK_HOLDS,
                endWriteIds.isEmpty()
                        ? ByteString.EMPTY
                        : new BinaryWriter().writeFields(endWriteIds).toBytes()));
    }

    public Set<String> getWorkerNames() {
        return endWriteIdsByWorker.keySet();
    }

    public boolean holdsFile(long fileId) {
        return endWriteIdsByWorker.values().stream().anyMatch(endWriteId -> FileIds.getWriteId(fileId) < endWriteId);
    }
}
