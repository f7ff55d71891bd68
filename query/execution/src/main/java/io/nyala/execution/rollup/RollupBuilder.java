package io.nyala.execution.rollup;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.StateAggregates;
import io.nyala.metadata.file.ScanFile;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.SortKey;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.vector.Batch;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Computes the groups of one file or pair of files, sorted by their keys. */
public record RollupBuilder(RollupLayout layout) implements EntryBuilder {
    /** With more groups than this and than half of its rows, a file is scanned about as fast as its entry would be. */
    private static final int MIN_GROUP_LIMIT = 10_000;

    private static final int MIN_RUN_LENGTH = 256;

    @Override
    public ByteString getDigest() {
        return layout.digest();
    }

    @Override
    public List<ByteString> listSourceKeys(ScanSplit split) {
        return List.of(layout.computeSourceKey(split));
    }

    @Override
    public EntryBuilder.Content buildEntry(ByteString sourceKey, List<ScanSplit> splits, EntryBuilder.FileQuery query) {
        RollupDefinition definition = layout.definition();
        if (splits.size() < definition.listScans().size()) {
            throw new NyalaException(SqlState.PROGRAM_LIMIT_EXCEEDED, JoinedScan.PARTNER_LIMIT_MESSAGE);
        }
        ScanFile file = splits.getFirst().file();
        // No scan can replace the entry of a pair.
        boolean isOptional = definition.joined() == null;
        GroupEncoder encoder = new GroupEncoder(
                definition.keys().stream().map(Expression::type).toList(),
                isOptional ? Math.max(MIN_GROUP_LIMIT, file.getPhysicalRowCount() / 2) : Long.MAX_VALUE,
                isOptional && definition.isAutomatic()
                        ? RollupDefinition.getAutomaticLimitBytes(file.sizeBytes())
                        : RollupDefinition.MAX_ENTRY_BYTES);
        query.runPlan(createPlan(createRows(splits)), splits, definition.zone(), encoder::addGroups);
        return encoder.isWithinLimits()
                ? new EntryBuilder.Content(encoder.groupCount, encoder.content)
                : EntryBuilder.Content.SKIPPED;
    }

    /** A join builds its hash table from the smaller file. */
    private PlanNode createRows(List<ScanSplit> splits) {
        PlanNode rows = layout.definition().createRows();
        return rows instanceof PlanNode.Join join
                        && splits.getFirst().file().getLiveRowCount()
                                < splits.getLast().file().getLiveRowCount()
                ? new PlanNode.Join(
                        join.kind(),
                        join.right(),
                        join.left(),
                        join.keys().stream()
                                .map(key -> new JoinKey(key.right(), key.left(), key.nullMatching()))
                                .toList(),
                        join.condition(),
                        null,
                        null)
                : rows;
    }

    /** A partial aggregate may emit a group several times, so this is a complete one that returns a record of states per measure. */
    private PlanNode createPlan(PlanNode rows) {
        Aggregate partial = layout.createAggregate(layout.storedColumns(), _ -> rows);
        List<AggregateCall> calls = partial.calls().stream()
                .map(call -> new AggregateCall(
                        StateAggregates.getStatesName(call.name()),
                        call.arguments(),
                        call.filter(),
                        false,
                        List.of(),
                        List.of(),
                        List.of(new Column(
                                call.outputs().getFirst().id(),
                                "",
                                DataType.ofRecord(Columns.getTypes(call.outputs()))))))
                .toList();
        Aggregate groups = new Aggregate(partial.input(), partial.keys(), calls, PlanNode.AggregateStep.SINGLE);
        return groups.keys().isEmpty()
                ? groups
                : new PlanNode.Sort(
                        groups,
                        groups.keys().stream()
                                .map(key -> new SortKey(key, false, false))
                                .toList());
    }

    private static final class GroupEncoder {
        private final List<DataType> keyTypes;
        private final long maxGroupCount;
        private final int maxBytes;
        private ByteString content = ByteString.EMPTY;
        private long groupCount;

        GroupEncoder(List<DataType> keyTypes, long maxGroupCount, int maxBytes) {
            this.maxBytes = maxBytes;
            this.keyTypes = keyTypes;
            this.maxGroupCount = maxGroupCount;
        }

        boolean addGroups(Batch batch) {
            List<Vector> columns =
                    new ArrayList<>(Arrays.asList(batch.columns()).subList(0, keyTypes.size()));
            for (int index = keyTypes.size(); index < batch.columns().length; index++) {
                columns.addAll(
                        Arrays.asList(((StructVector) batch.getColumn(index).toFlat()).fields()));
            }
            // Without keys, an empty input has a result row too. The first state is that of Measure.ROW_COUNT.
            if (keyTypes.isEmpty()
                    && batch.rowCount() > 0
                    && Long.valueOf(0).equals(columns.getFirst().getValue(DataType.BIGINT, 0))) {
                return true;
            }
            Batch groups = new Batch(columns.toArray(Vector[]::new), batch.rowCount());
            for (int firstRow = 0; firstRow < groups.rowCount(); ) {
                int endRow = findBatchEnd(groups, firstRow);
                content =
                        content.concat(RollupRows.encodeBatch(groups.sliceRows(firstRow, endRow - firstRow), keyTypes));
                firstRow = endRow;
            }
            groupCount += batch.rowCount();
            return isWithinLimits();
        }

        /** A long run of the first key, or the rest of one, gets a batch of its own. */
        private int findBatchEnd(Batch groups, int firstRow) {
            int endRow = firstRow + 1;
            while (endRow < groups.rowCount()
                    && Objects.equals(
                            groups.getColumn(0).getValue(keyTypes.getFirst(), endRow),
                            groups.getColumn(0).getValue(keyTypes.getFirst(), firstRow))) {
                endRow++;
            }
            return endRow - firstRow >= MIN_RUN_LENGTH || (firstRow == 0 && groupCount > 0)
                    ? endRow
                    : groups.rowCount();
        }

        boolean isWithinLimits() {
            return groupCount <= maxGroupCount && content.size() <= maxBytes;
        }
    }
}
