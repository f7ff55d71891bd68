package io.nyala.execution.scan;

import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.execution.write.TableWriteSink;
import io.nyala.execution.write.WriteContext;
import io.nyala.plan.PlanNode;
import io.nyala.storage.FileStore;
import java.util.List;

/** Scans and writes tables as Parquet files in a FileStore. */
public record FileTableAccess(FileStore store) implements TableAccess {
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
