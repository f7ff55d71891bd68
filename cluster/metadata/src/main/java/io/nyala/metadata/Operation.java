package io.nyala.metadata;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.rpc.NodeIdentity;
import java.util.List;
import java.util.Map;

/** The changes that only the catalog produces: its own bookkeeping, and the resolved form of changes that add files. */
public sealed interface Operation extends Change {
    /** Creates the replica set with the next id. */
    record RegisterReplicaSet(List<String> workerNames) implements Operation {}

    /** Gives a table its next column mapping. An empty encodedMapping stands for the table's current column names. */
    record RegisterColumnMapping(int tableId, ByteString encodedMapping) implements Operation {}

    /** @param replacesPartitions whether to remove the existing files of the same partitions first */
    record AppendManifests(int tableId, boolean replacesPartitions, List<Blob> manifests) implements Operation {}

    record RemoveFiles(int tableId, List<Long> fileIds) implements Operation {}

    record SetStatistics(int tableId, Map<Integer, ColumnStatistics> statisticsByColumnId) implements Operation {}

    record RecordCommitId(long commitId) implements Operation {}

    record AllocateObjectIds(int count) implements Operation {}

    /**
     * Opens the write with the next id.
     *
     * @param isTemporary whether its files are for a temporary table. Needs Feature.TEMPORARY_WRITES
     */
    record BeginWrite(NodeIdentity coordinator, boolean isTemporary) implements Operation {
        public BeginWrite(NodeIdentity coordinator) {
            this(coordinator, false);
        }
    }

    record CloseWrite(long writeId) implements Operation {}

    /** The deletion record for the files and replicas that were retired at or before maxVersion. */
    record PurgeRetired(long maxVersion) implements Operation {}

    record SetWitnesses(List<String> workerNames) implements Operation {}

    /** Records that a majority of the previous witnesses has applied the SetWitnesses of sinceVersion. */
    record ConfirmWitnesses(long sinceVersion) implements Operation {}

    /** Marks the history that a leader has verified against the witnesses, so that it outranks any fork of it. */
    record BeginEpoch() implements Operation {}

    /** Raises the cluster's FeatureLevel. A lower level is ignored. */
    record RaiseFeatureLevel(int level) implements Operation {}

    /** Like BeginEpoch, and adds epochId to the lineage. forced aborts the open writes without deleting their files. */
    record StartEpoch(long epochId, boolean forced) implements Operation {}

    /** States that the rows of mergedFileIds are those of sourceFileIds, until the deletion record of the latter. */
    record RecordMerge(List<Long> sourceFileIds, List<Long> mergedFileIds) implements Operation {}
}
