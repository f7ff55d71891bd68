package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.JoinKind;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.List;

/** The probe of a PackedJoinTable, in which each row has at most one match. */
final class PackedJoinOperator extends MappingOperator {
    private final JoinKind kind;
    private final PackedJoinTable table;
    private final int keyIndex;
    private final int[] probeOutputIndexes;
    /** For each emitted build column, its index in the payload, or -1 for the key. */
    private final int[] payloadIndexes;

    private final boolean emitsKey;
    private int[] codes = new int[0];
    private int[] matchedRows = new int[0];

    PackedJoinOperator(JoinLayout layout, PackedJoinTable table) {
        this.table = table;
        kind = layout.join().kind();
        keyIndex = Columns.getIndex(
                layout.probeColumns(), layout.join().keys().getFirst().left());
        probeOutputIndexes = Columns.getIndexes(layout.probeColumns(), layout.probeOutputs());
        List<Column> outputs = layout.buildOutputs();
        payloadIndexes =
                outputs.stream().mapToInt(table.payloadColumns()::indexOf).toArray();
        emitsKey = outputs.contains(layout.join().keys().getFirst().right());
    }

    @Override
    public InputUse getInputUse() {
        return InputUse.FORWARDED;
    }

    @Override
    protected Batch mapBatch(Batch batch) {
        int rowCount = batch.rowCount();
        if (codes.length < rowCount) {
            codes = new int[rowCount];
            matchedRows = new int[rowCount];
        }
        LongVector key = (LongVector) batch.getColumn(keyIndex).toFlat();
        table.bitmap().computeOffsets(key, 0, rowCount, codes);
        Vector[] probeColumns = Batches.selectColumns(batch, probeOutputIndexes);
        KeyPositions positions = table.positions();
        if (positions != null && kind != JoinKind.INNER) {
            boolean hasAllMatches = positions.readEntries(table.payloads(), codes, rowCount);
            return createOutput(probeColumns, hasAllMatches ? key : padRows(key, rowCount), rowCount);
        }
        int matchCount = positions != null
                ? positions.selectEntries(table.payloads(), codes, rowCount, matchedRows)
                : kind == JoinKind.ANTI
                        ? selectAbsentKeys(rowCount)
                        : table.bitmap().selectRows(codes, rowCount, matchedRows);
        return matchCount == rowCount
                ? createOutput(probeColumns, key, rowCount)
                : createOutput(
                        Batches.gatherColumns(probeColumns, matchedRows, matchCount),
                        emitsKey ? key.gatherRows(matchedRows, matchCount) : key,
                        matchCount);
    }

    /** Gives the rows without a match the code of NULLs, and returns key with NULL in those rows. */
    private Vector padRows(LongVector key, int rowCount) {
        int[] rowCodes = codes;
        boolean[] nulls = emitsKey ? new boolean[rowCount] : null;
        for (int row = 0; nulls != null && row < rowCount; row++) {
            nulls[row] = rowCodes[row] < 0;
        }
        for (int row = 0; row < rowCount; row++) {
            rowCodes[row] = Math.max(rowCodes[row], 0);
        }
        return key.withNulls(nulls);
    }

    private int selectAbsentKeys(int rowCount) {
        long[] words = table.bitmap().getWords();
        int[] offsets = codes;
        int[] rows = matchedRows;
        int absentCount = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[absentCount] = row;
            absentCount += (int) (~words[offsets[row] >>> 6] >>> offsets[row]) & 1;
        }
        return absentCount;
    }

    private Batch createOutput(Vector[] probeColumns, Vector key, int rowCount) {
        Vector[] payload = table.payloadCode().decodeColumns(codes, 0, rowCount);
        Vector[] buildColumns = new Vector[payloadIndexes.length];
        for (int index = 0; index < buildColumns.length; index++) {
            buildColumns[index] = payloadIndexes[index] < 0 ? key : payload[payloadIndexes[index]];
        }
        return new Batch(Batches.joinColumns(probeColumns, buildColumns), rowCount);
    }
}
