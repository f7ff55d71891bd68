package io.nyala.worker;

import com.google.protobuf.ByteString;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.execution.write.WriteContext;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.file.FileIds;
import io.nyala.plan.Fragment;
import io.nyala.storage.write.FileIdRange;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.proto.BackupSpec;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.RouteSpec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of an attempt.
 *
 * @param nodeCounts the number of nodes that run each fragment of the plan, by fragment id
 * @param fileTallies the files that all those nodes scan, by fragment id
 * @param routes replaces nodeCounts, fileTallies and FragmentWork.receivers for an exchange that is routed by file bounds
 * @param backup null unless this is a backup scan for the node nodeIndex
 * @param writeId 0 unless the plan writes files
 * @param validatesText as in WriteContext
 * @param aggregateKeys the cache keys of partial aggregates, by the id of their fact scan
 */
public record NodeAssignment(
        long attemptId,
        String queryId,
        int nodeIndex,
        int nodeCount,
        EvaluationContext context,
        int instancesPerNode,
        long writeId,
        boolean validatesText,
        boolean isProfiled,
        ResourceRequest resources,
        List<Integer> nodeCounts,
        List<FileTally> fileTallies,
        RouteSpec routes,
        @Nullable BackupSpec backup,
        List<FragmentWork> fragments,
        Map<Integer, List<ScanSplit>> splitsByScanId,
        Map<Integer, ByteString> aggregateKeys) {
    /** @param receivers empty for the root fragment */
    public record FragmentWork(Fragment fragment, List<Endpoint> receivers, boolean isReplaceable) {}

    /** Gives each node an equal share of the write's file ids. All fragments of the node must use one result. */
    @Nullable
    WriteContext createWriteContext() {
        int sequenceCount = FileIds.SEQUENCE_LIMIT / nodeCount;
        return writeId == 0
                ? null
                : new WriteContext(
                        new FileIdRange(writeId, nodeIndex * sequenceCount, (nodeIndex + 1) * sequenceCount),
                        validatesText);
    }
}
