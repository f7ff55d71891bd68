package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.TableMetadata;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The files that one DerivedSet is to cover on this worker. */
interface SourceList {
    /**
     * Returns whether the files may have changed.
     *
     * @param localSetIds the replica sets that contain this worker
     */
    boolean updateSources(MetadataSnapshot snapshot, TableMetadata table, BitSet localSetIds);

    /** Returns the argument of EntryBuilder.buildEntry for each entry. */
    Map<ByteString, List<ScanSplit>> getSplitsBySourceKey();

    /** Returns the keys of the entries to keep. */
    default Set<ByteString> getRetainedKeys() {
        return getSplitsBySourceKey().keySet();
    }
}
