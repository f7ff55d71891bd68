package io.nyala.metadata.history;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ids of the latest commits that a leader has taken while a majority of the witnesses was lost and lacked its epoch. Such a
 * commit changes only the lifecycle of workers, and may disappear with that epoch, so Histories treats it as bookkeeping.
 *
 * @param commitIds newest first
 */
public record ProvisionalCommits(List<Long> commitIds) {
    private static final int MAX_COMMIT_COUNT = 1024;

    public static ProvisionalCommits readFrom(MetadataState state) {
        ByteString value = state.getClusterExtensions().getValue(Extension.CLUSTER_PROVISIONAL_COMMITS);
        BinaryReader in = new BinaryReader(value);
        return new ProvisionalCommits(value.isEmpty() ? List.of() : in.readList(in::readLong));
    }

    public ProvisionalCommits withCommit(long commitId) {
        return new ProvisionalCommits(Stream.concat(Stream.of(commitId), commitIds.stream())
                .distinct()
                .limit(MAX_COMMIT_COUNT)
                .toList());
    }

    public Change createChange() {
        return new Change.SetExtension(
                Change.SetExtension.CLUSTER_ID,
                Extension.CLUSTER_PROVISIONAL_COMMITS,
                new BinaryWriter().writeFields(commitIds).toBytes());
    }
}
