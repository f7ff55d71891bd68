package io.nyala.execution.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.plan.ScanCost;
import io.nyala.plan.SystemColumns;
import io.nyala.storage.FileStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files of one scan on this worker, handed to its instances in pieces of about one row group. */
final class ScanQueue implements SourceFactory {
    private static final long PIECE_ROW_COUNT = BatchFileWriter.ROW_GROUP_ROW_COUNT;
    private static final long ROWS_PER_INSTANCE = 50_000;

    /** Opening a file takes as long as reading this many rows of four columns. */
    private static final long FILE_COST_ROWS = Math.round(ScanCost.FILE_NANOS / ScanCost.estimateNanos(0, 1, 4));

    private static final int PREFETCH_FILE_COUNT = 8;

    /** The row groups of split that start at a row from firstRow to endRow - 1. */
    record Piece(ScanSplit split, long firstRow, long endRow) {}

    private final FileStore store;
    private final ScanProgram program;
    private final List<ScanSplit> splits;
    private final OperatorContext context;
    private final boolean readsFiles;

    @GuardedBy("this")
    private int readerCount;

    @GuardedBy("this")
    private int splitIndex;

    @GuardedBy("this")
    private long nextRow;

    @GuardedBy("this")
    private int prefetchIndex = 1;

    ScanQueue(FileStore store, ScanProgram program, List<ScanSplit> allSplits, OperatorContext context) {
        this.store = store;
        this.program = program;
        this.context = context;
        splits = program.selectSplits(allSplits, context.getEvaluationContext());
        readsFiles = program.scanColumns.stream().anyMatch(SystemColumns::isStored);
        context.addToCounter("files", splits.size());
        if (splits.size() < allSplits.size()) {
            context.addToCounter("files pruned", allSplits.size() - splits.size());
        }
    }

    @Override
    public int getUsefulInstanceCount() {
        long pieceCount = 0;
        long costRows = 0;
        for (ScanSplit split : splits) {
            pieceCount += Math.ceilDiv(split.file().getPhysicalRowCount(), PIECE_ROW_COUNT);
            costRows += split.file().getPhysicalRowCount() + FILE_COST_ROWS;
        }
        return Math.clamp(Math.min(pieceCount, costRows / ROWS_PER_INSTANCE), 1, Integer.MAX_VALUE);
    }

    @Override
    public synchronized Source createSource() {
        readerCount++;
        return new ScanSource(this, store, program, context);
    }

    /** If false, the metadata's row counts and partition values are all that the scan needs. */
    boolean readsFiles() {
        return readsFiles;
    }

    /** Returns whether a source may end before the last piece, which it may unless all others have done so. */
    synchronized boolean tryRemoveReader() {
        if (readerCount == 1) {
            return false;
        }
        readerCount--;
        return true;
    }

    synchronized @Nullable Piece takePiece() {
        while (splitIndex < splits.size()
                && nextRow >= splits.get(splitIndex).file().getPhysicalRowCount()) {
            splitIndex++;
            nextRow = 0;
        }
        if (splitIndex == splits.size()) {
            return null;
        }
        prefetchFiles();
        ScanSplit split = splits.get(splitIndex);
        long firstRow = nextRow;
        nextRow = Math.min(split.file().getPhysicalRowCount(), firstRow + PIECE_ROW_COUNT);
        return new Piece(split, firstRow, nextRow);
    }

    @GuardedBy("this")
    private void prefetchFiles() {
        for (;
                readsFiles && prefetchIndex < Math.min(splits.size(), splitIndex + PREFETCH_FILE_COUNT);
                prefetchIndex++) {
            splits.get(prefetchIndex).prefetchRemoteFile(store);
        }
    }
}
