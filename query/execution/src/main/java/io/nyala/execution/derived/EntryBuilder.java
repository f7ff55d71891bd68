package io.nyala.execution.derived;

import com.google.protobuf.ByteString;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes the entries of one rollup or index, each from one file or a pair of files. Thread-safe. */
public interface EntryBuilder {
    /** @param bytes null if the file is to be scanned in place of an entry */
    record Content(long rowCount, @Nullable ByteString bytes) {
        public static final Content SKIPPED = new Content(0, null);
    }

    /** Runs a plan whose scans read one file each, and blocks until it has ended. */
    interface FileQuery {
        /**
         * @param splits by scanId
         * @param consumer is called by one thread at a time, and returns false if it needs no more rows
         */
        void runPlan(PlanNode root, List<ScanSplit> splits, ZoneId zone, Predicate<Batch> consumer);
    }

    /** Returns the argument for DerivedStore.openSet. */
    ByteString getDigest();

    /** Returns the key of each entry of a file. */
    List<ByteString> listSourceKeys(ScanSplit split);

    Content buildEntry(ByteString sourceKey, List<ScanSplit> splits, FileQuery query);
}
