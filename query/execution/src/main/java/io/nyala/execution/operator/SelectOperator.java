package io.nyala.execution.operator;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.vector.Batch;

/** Reorders, repeats or drops columns. */
public final class SelectOperator extends MappingOperator {
    private final int[] columnIndexes;

    public SelectOperator(int[] columnIndexes) {
        this.columnIndexes = columnIndexes;
    }

    @Override
    protected Batch mapBatch(Batch batch) {
        return new Batch(Batches.selectColumns(batch, columnIndexes), batch.rowCount());
    }

    @Override
    public InputUse getInputUse() {
        return InputUse.FORWARDED;
    }
}
