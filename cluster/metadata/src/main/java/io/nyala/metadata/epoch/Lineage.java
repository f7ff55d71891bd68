package io.nyala.metadata.epoch;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The epochs through which a state was reached, oldest first. One catalog leader writes all versions of an epoch and
 * draws its id at random, so an epoch id and a version identify a whole history. Versions that were written before the
 * first epoch with an id belong to epoch id 0.
 */
public record Lineage(List<Epoch> epochs) {
    public static final Lineage EMPTY = new Lineage(List.of());

    /** Write ids that an unacknowledged, lost suffix of the log may have handed out are skipped. */
    public static final int SKIPPED_WRITE_ID_COUNT = 1024;

    /** A forced epoch may follow the loss of many acknowledged commits. */
    public static final int FORCED_SKIPPED_WRITE_ID_COUNT = 1 << 24;

    /**
     * Another history may have committed the writes from firstUnknownWriteId up to, but not including, firstWriteId.
     */
    public record Epoch(long id, long startVersion, long firstUnknownWriteId, long firstWriteId) {
        public boolean isForced() {
            return firstWriteId - firstUnknownWriteId >= FORCED_SKIPPED_WRITE_ID_COUNT;
        }
    }

    public static Lineage decode(ByteString bytes) {
        BinaryReader in = new BinaryReader(bytes);
        return new Lineage(in.readList(() -> new Epoch(in.readLong(), in.readLong(), in.readLong(), in.readLong())));
    }

    public ByteString encode() {
        BinaryWriter out = new BinaryWriter().writeFields(epochs.size());
        epochs.forEach(epoch ->
                out.writeFields(epoch.id(), epoch.startVersion(), epoch.firstUnknownWriteId(), epoch.firstWriteId()));
        return out.toBytes();
    }

    /** Returns the lineage of another cluster, which shares no epoch with this one. Its first write id stays. */
    public Lineage startCluster(long clusterId) {
        return new Lineage(epochs.stream()
                .limit(1)
                .map(first ->
                        new Epoch(clusterId, first.startVersion(), first.firstUnknownWriteId(), first.firstWriteId()))
                .toList());
    }

    /** Returns the id of the first epoch, or 0 if there is none yet. */
    public long getClusterId() {
        return epochs.isEmpty() ? 0 : epochs.getFirst().id();
    }

    /** Returns the id of the last epoch, or 0 if there is none yet. */
    public long getEpochId() {
        return epochs.isEmpty() ? 0 : epochs.getLast().id();
    }

    /** Whether version of the epoch epochId is in this lineage, given that it is not above the state's own version. */
    public boolean containsVersion(long epochId, long version) {
        long endVersion = Long.MAX_VALUE;
        for (Epoch epoch : epochs.reversed()) {
            if (epoch.id() == epochId) {
                return version < endVersion;
            }
            endVersion = epoch.startVersion();
        }
        return epochId == 0 && version < endVersion;
    }

    /** Returns the id of the epoch that has written version, or 0 if version precedes the epoch ids. */
    public long findEpochId(long version) {
        return epochs.reversed().stream()
                .filter(epoch -> epoch.startVersion() <= version)
                .mapToLong(Epoch::id)
                .findFirst()
                .orElse(0);
    }

    /** Returns the epoch that has ended the epoch epochId. */
    public Optional<Epoch> findSuccessor(long epochId) {
        return epochs.stream().dropWhile(epoch -> epoch.id() != epochId).skip(1).findFirst();
    }

    /** Whether another history may have committed writeId, whose files must then be kept. */
    public boolean isWriteUnknown(long writeId) {
        return epochs.stream()
                .anyMatch(epoch -> writeId >= epoch.firstUnknownWriteId() && writeId < epoch.firstWriteId());
    }

    /**
     * Returns this lineage with a further epoch.
     *
     * @param forced whether an operator has accepted the loss of commits
     * @param oldestOpenWriteId the lowest id of an open write, or nextWriteId if there is none
     */
    public Lineage appendEpoch(long epochId, boolean forced, long version, long oldestOpenWriteId, long nextWriteId) {
        Epoch epoch = forced
                ? new Epoch(epochId, version, oldestOpenWriteId, nextWriteId + FORCED_SKIPPED_WRITE_ID_COUNT)
                : new Epoch(epochId, version, nextWriteId, nextWriteId + SKIPPED_WRITE_ID_COUNT);
        return new Lineage(Stream.concat(epochs.stream(), Stream.of(epoch)).toList());
    }
}
