package io.nyala.plan.routing;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the scheduler needs to route the output of a fragment by file bounds, once it has assigned the files.
 *
 * @param receiverFiles a scan of the consuming fragment. A row goes to each node with a file whose range has its key
 * @param senderFiles the scan of the sending fragment that the keys come from, or null if any node may send any key
 * @param keepsUnmatchedRows whether a row whose key is NULL or in no range goes to one node, instead of being dropped
 * @param estimatedRowCount the rows that all senders emit
 */
public record BoundsRouting(
        FileRanges receiverFiles,
        @Nullable FileRanges senderFiles,
        boolean keepsUnmatchedRows,
        double estimatedRowCount) {
    private static final int SAMPLED_FILE_COUNT = 8;

    /** @param rangesByFileId has no entry for a file in which the key is always NULL */
    public record FileRanges(int scanId, Map<Long, KeyRange> rangesByFileId) {}

    /** Whether a typical sending file intersects most of the receiving files, so that its bounds say nothing about skew. */
    public boolean hasUnclusteredSenders() {
        if (senderFiles == null) {
            return true;
        }
        Collection<KeyRange> receiverRanges = receiverFiles.rangesByFileId().values();
        double meanOverlapCount = senderFiles.rangesByFileId().values().stream()
                .limit(SAMPLED_FILE_COUNT)
                .mapToLong(sent -> receiverRanges.stream()
                        .filter(received ->
                                sent.minimum() <= received.maximum() && received.minimum() <= sent.maximum())
                        .count())
                .average()
                .orElse(0);
        return 2 * meanOverlapCount > receiverRanges.size();
    }
}
