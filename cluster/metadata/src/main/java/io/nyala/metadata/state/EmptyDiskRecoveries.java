package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ids of the latest epochs that were ended by a recovery that relied on empty disks, but on no operator or backup. The
 * Lineage marks its successor as forced in all of these cases.
 */
public final class EmptyDiskRecoveries {
    private static final int MAX_EPOCH_COUNT = 64;

    private EmptyDiskRecoveries() {}

    /** Returns the change that adds the last epoch of state, for the version that starts the next one. */
    public static Change createChange(MetadataState state) {
        List<Long> epochIds = Stream.concat(Stream.of(state.content.lineage.getEpochId()), readEpochIds(state).stream())
                .limit(MAX_EPOCH_COUNT)
                .toList();
        return new Change.SetExtension(
                Change.SetExtension.CLUSTER_ID,
                Extension.CLUSTER_EMPTY_DISK_RECOVERIES,
                new BinaryWriter().writeFields(epochIds).toBytes());
    }

    public static List<Long> readEpochIds(MetadataState state) {
        ByteString value = state.getClusterExtensions().getValue(Extension.CLUSTER_EMPTY_DISK_RECOVERIES);
        BinaryReader in = new BinaryReader(value);
        return value.isEmpty() ? List.of() : in.readList(in::readLong);
    }
}
