package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.DataType;
import java.util.Iterator;
import java.util.List;

/** A relation whose rows the coordinator supplies: a system table, a pg_catalog relation, or the input of COPY. */
public interface VirtualTable {
    String getName();

    List<String> getColumnNames();

    List<DataType> getColumnTypes();

    double estimateRowCount();

    /**
     * Returns the rows of scan: one vector per entry of its columnIndexes. Called on a virtual thread, as is the
     * iterator, so both may block. The filter hint refers to the scan's outputs by {@link Column}.
     */
    Iterator<Batch> readBatches(PlanNode.VirtualScan scan);
}
