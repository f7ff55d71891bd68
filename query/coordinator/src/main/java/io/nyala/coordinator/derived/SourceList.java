package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.relation.TableMetadata;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;

/** The files that one DerivedSet is to cover on this worker. */
interface SourceList {
    /**
     * Returns whether the files may have changed.
     *
     * @param localSetIds the replica sets that contain this worker
     */
    boolean updateSources(TableMetadata table, BitSet localSetIds);

    Map<ByteString, ScanSplit> getSplitsBySourceKey();

    /** Returns the keys of the entries to keep. */
    default Set<ByteString> getRetainedKeys() {
        return getSplitsBySourceKey().keySet();
    }
}
