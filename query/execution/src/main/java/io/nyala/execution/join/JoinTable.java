package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.AsofKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rows of the build side of a join in memory, with their indexes. Several instances may probe it at once.
 *
 * <p>A probe makes one pass over the index of all keys. A mark join with the key of IN makes two more over the other
 * keys, which find the pairs whose comparison is unknown: any probe row with build rows whose key is NULL, and probe
 * rows whose key is NULL with any build row.
 */
public final class JoinTable implements AutoCloseable {
    static final int MATCH_PASS = 0;
    static final int NULL_BUILD_KEY_PASS = 1;
    static final int NULL_PROBE_KEY_PASS = 2;

    /** Up to four hash slots and the duplicates for each row, in one index. */
    private static final int INDEX_BYTES_PER_ROW = 4 * Long.BYTES + DuplicateRows.PEAK_BYTES_PER_ROW;

    private final PlanNode.Join join;
    private final List<Column> columns;
    private final PlanNodeContext context;
    private final RowStore store;
    private final MemoryReservation reservation;
    private final List<KeyFilter> keyFilters;
    private final int unknownKeyIndex;
    private final JoinIndex[] indexes;

    /** For each pass, the build rows that have been part of a pair. Concurrent writes are benign: they only set. */
    private final boolean[][] pairedRows;

    private Vector[] vectors = new Vector[0];
    private int rowCount;
    private @Nullable AsofIndex asofIndex;
    private @Nullable RangeIndex rangeIndex;

    /**
     * @param columns the layout of the build side's batches
     * @param keyFilters one per key, or none
     */
    JoinTable(PlanNode.Join join, List<Column> columns, List<KeyFilter> keyFilters, PlanNodeContext context) {
        this.join = join;
        this.columns = columns;
        this.context = context;
        store = new RowStore(Columns.getTypes(columns), context);
        reservation = context.createReservation();
        this.keyFilters = keyFilters;
        unknownKeyIndex = findUnknownKeyIndex(join);
        indexes = new JoinIndex[countPasses(join)];
        pairedRows = new boolean[indexes.length][0];
    }

    /** Whether a join of kind emits build rows after the probe has ended. */
    public static boolean hasBuildOutput(JoinKind kind) {
        return kind == JoinKind.RIGHT || kind == JoinKind.FULL || !kind.emitsLeftColumns();
    }

    /** Returns the index of the key of IN in a mark join, or -1. */
    static int findUnknownKeyIndex(PlanNode.Join join) {
        int unknownIndex = -1;
        for (int index = 0; join.mark() != null && index < join.keys().size(); index++) {
            unknownIndex = join.keys().get(index).nullMatching() == NullMatching.UNKNOWN ? index : unknownIndex;
        }
        return unknownIndex;
    }

    /** Returns the peak heap bytes of a table of rows, or Long.MAX_VALUE if no table can hold them. */
    static long getRequiredBytes(PlanNode.Join join, SpillableRows rows) {
        return RowStore.getRequiredBytes(rows, getIndexBytesPerRow(join));
    }

    /** Reads batches of input until it ends or the table needs maxBytes, closes input, and indexes the rows. */
    CompletableFuture<?> loadRows(Source input, long maxBytes) {
        long bytesPerRow = getIndexBytesPerRow(join);
        Source block = Sources.stopWhen(
                input, () -> store.getRowCount() > 0 && store.getRequiredBytes(bytesPerRow) >= maxBytes);
        return context.runSource(store.addRows(block)).thenCompose(_ -> buildIndexes());
    }

    List<Column> getColumns() {
        return columns;
    }

    /** Returns the row count, which is also the index of the row of NULLs that pads unmatched probe rows. */
    int getRowCount() {
        return rowCount;
    }

    @Override
    public void close() {
        vectors = new Vector[0];
        Arrays.fill(indexes, null);
        asofIndex = null;
        rangeIndex = null;
        store.close();
        reservation.close();
    }

    int getUnknownKeyIndex() {
        return unknownKeyIndex;
    }

    int getPassCount() {
        return indexes.length;
    }

    JoinIndex getIndex(int pass) {
        return indexes[pass];
    }

    @Nullable
    AsofIndex getAsofIndex() {
        return asofIndex;
    }

    @Nullable
    RangeIndex getRangeIndex() {
        return rangeIndex;
    }

    boolean[] getPairedRows(int pass) {
        return pairedRows[pass];
    }

    /** Returns the columns at columnIndexes for the given rows. Retains rows, and copies no flat values. */
    Vector[] referenceRows(int[] columnIndexes, int[] rows, int selectedCount) {
        Vector[] result = new Vector[columnIndexes.length];
        for (int index = 0; index < result.length; index++) {
            Vector vector = vectors[columnIndexes[index]];
            result[index] = vector.size() == 1
                    ? new ConstantVector(vector.toFlat(), selectedCount)
                    : Batches.referenceRows(vector, rows, selectedCount);
        }
        return result;
    }

    /** Returns keys without the key of IN. */
    Vector[] getOtherKeys(Vector[] keys) {
        List<Vector> otherKeys = new ArrayList<>(Arrays.asList(keys));
        otherKeys.remove(unknownKeyIndex);
        return otherKeys.toArray(new Vector[0]);
    }

    private static long getIndexBytesPerRow(PlanNode.Join join) {
        return (long) INDEX_BYTES_PER_ROW * countPasses(join)
                + (join.asofKey() == null ? 0 : AsofIndex.BYTES_PER_ROW)
                + (RangeIndex.findBounds(join).isEmpty() ? 0 : RangeIndex.BYTES_PER_ROW);
    }

    private static int countPasses(PlanNode.Join join) {
        return findUnknownKeyIndex(join) < 0 ? 1 : 3;
    }

    private CompletableFuture<?> buildIndexes() {
        rowCount = store.getRowCount();
        if (join.kind().emitsRightColumns() && join.kind().keepsUnmatchedLeftRows()) {
            store.addBatch(new Batch(Batches.createNullColumns(columns, 1), 1));
        }
        return store.concatenateInParallel().thenCompose(this::indexRows);
    }

    private CompletableFuture<Void> indexRows(Batch batch) {
        vectors = batch.columns();
        BuildScope scope = new BuildScope(rowCount, context, reservation);
        Vector[] keys = new Vector[join.keys().size()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] =
                    vectors[Columns.getIndex(columns, join.keys().get(index).right())];
        }
        List<CompletableFuture<?>> futures = new ArrayList<>();
        for (int pass = 0; pass < indexes.length; pass++) {
            int passIndex = pass;
            if (hasBuildOutput(join.kind())) {
                reservation.addBytes(rowCount);
                pairedRows[pass] = new boolean[rowCount];
            }
            futures.add(JoinIndex.buildIndex(
                            pass == MATCH_PASS ? keys : getOtherKeys(keys), findExcludedRows(keys, pass), scope)
                    .thenAccept(index -> indexes[passIndex] = index));
        }
        return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
                .thenCompose(_ -> buildAsofIndex(keys, scope))
                .thenCompose(_ -> buildRangeIndex(batch, keys, scope))
                .thenCompose(_ -> {
                    if (!keyFilters.isEmpty() && indexes[MATCH_PASS] instanceof DenseJoinIndex index) {
                        keyFilters.getFirst().adoptBitmap(index.getBitmap(), index.getRange());
                    }
                    CompletableFuture<?>[] filterFutures = new CompletableFuture<?>[keyFilters.size()];
                    for (int index = 0; index < filterFutures.length; index++) {
                        filterFutures[index] = keyFilters.get(index).computeFilter(keys[index], scope);
                    }
                    return CompletableFuture.allOf(filterFutures);
                });
    }

    private CompletableFuture<Void> buildAsofIndex(Vector[] keys, BuildScope scope) {
        AsofKey key = join.asofKey();
        return key == null
                ? Pipeline.READY
                : AsofIndex.buildIndex(
                                key, vectors[Columns.getIndex(columns, key.right())], keys, indexes[MATCH_PASS], scope)
                        .thenAccept(index -> asofIndex = index);
    }

    private CompletableFuture<Void> buildRangeIndex(Batch rows, Vector[] keys, BuildScope scope) {
        CompletableFuture<RangeIndex> future =
                RangeIndex.buildIndex(RangeIndex.findBounds(join), columns, rows, keys, indexes[MATCH_PASS], scope);
        return future == null ? Pipeline.READY : future.thenAccept(index -> rangeIndex = index);
    }

    /** Returns the rows that cannot be part of a pair in pass, or null if there is none. */
    private boolean @Nullable [] findExcludedRows(Vector[] keys, int pass) {
        boolean[] isExcluded = null;
        for (int index = 0; index < keys.length; index++) {
            boolean isOmitted = index == unknownKeyIndex && pass != MATCH_PASS;
            boolean requiresNull = isOmitted && pass == NULL_BUILD_KEY_PASS;
            boolean rejectsNull = !isOmitted
                    && join.keys().get(index).nullMatching() != NullMatching.EQUAL
                    && Batches.getValues(keys[index]).nulls() != null;
            for (int row = 0; (requiresNull || rejectsNull) && row < rowCount; row++) {
                if (keys[index].isNull(row) != requiresNull) {
                    isExcluded = isExcluded == null ? new boolean[rowCount] : isExcluded;
                    isExcluded[row] = true;
                }
            }
        }
        return isExcluded;
    }
}
