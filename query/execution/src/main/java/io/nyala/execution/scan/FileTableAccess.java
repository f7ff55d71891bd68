package io.nyala.execution.scan;

import com.google.protobuf.ByteString;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.execution.write.TableWriteSink;
import io.nyala.execution.write.WriteContext;
import io.nyala.plan.PlanNode;
import io.nyala.storage.FileStore;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.derived.DerivedStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans and writes tables as Parquet files in a FileStore. */
public record FileTableAccess(FileStore store, @Nullable DerivedStore derivedStore) implements TableAccess {
    public FileTableAccess(FileStore store) {
        this(store, null);
    }

    @Override
    public @Nullable DerivedSet findDerivedSet(ByteString digest) {
        return derivedStore == null ? null : derivedStore.findSet(digest);
    }

    @Override
    public SourceFactory createScan(
            PlanNode.TableScan scan, List<ScanSplit> splits, List<ColumnFilter> filters, OperatorContext context) {
        boolean prefersLastFiles =
                filters.stream().anyMatch(filter -> filter.filter().prefersLastFiles());
        return new ScanQueue(
                store, new ScanProgram(scan, filters), prefersLastFiles ? splits.reversed() : splits, context);
    }

    @Override
    public WriteSinkFactory createWrite(PlanNode.TableWrite write, WriteContext writeContext, OperatorContext context) {
        return new TableWriteSink(store, write, writeContext, context);
    }
}
