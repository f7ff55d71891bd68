package io.nyala.execution.scan;

import com.google.protobuf.ByteString;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.execution.write.WriteContext;
import io.nyala.function.EvaluationContext;
import io.nyala.plan.PlanNode;
import io.nyala.storage.derived.DerivedSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files of tables. Thread-safe. Methods are called on a pool thread and must not block. */
public interface TableAccess {
    /** Called when the scan's pipeline starts, so filters is final. A scan that has no work may never be created. */
    SourceFactory createScan(
            PlanNode.TableScan scan, List<ScanSplit> splits, List<ColumnFilter> filters, OperatorContext context);

    /** Returns the splits whose partition values can pass filters. */
    static List<ScanSplit> selectSplits(
            PlanNode.TableScan scan, List<ScanSplit> splits, List<ColumnFilter> filters, EvaluationContext context) {
        return new ScanProgram(scan, filters).selectSplits(splits, context);
    }

    /** Returns this worker's stored data of a rollup or an index, if it has any. */
    default @Nullable DerivedSet findDerivedSet(ByteString digest) {
        return null;
    }

    /** The sinks receive batches of write.input().getOutputColumns(). */
    WriteSinkFactory createWrite(PlanNode.TableWrite write, WriteContext writeContext, OperatorContext context);
}
