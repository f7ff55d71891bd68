package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.Iterator;
import java.util.List;

/** A relation whose rows the coordinator supplies: a system table, a pg_catalog relation, or the input of COPY. */
public interface VirtualTable {
    /** PostgreSQL's system column. If a table has it, an asterisk and a whole row omit it. */
    String TABLE_OID_COLUMN = "tableoid";

    String getName();

    List<String> getColumnNames();

    List<DataType> getColumnTypes();

    double estimateRowCount();

    /** Whether readBatches or its iterator may block. If so, they are called on virtual threads. */
    default boolean mayBlock() {
        return true;
    }

    /**
     * Returns the rows of scan: one vector per entry of its columnIndexes. The filter hint refers to the scan's outputs
     * by {@link Column}.
     */
    Iterator<Batch> readBatches(PlanNode.VirtualScan scan);
}
