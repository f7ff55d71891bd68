package io.nyala.plan;

import com.google.protobuf.CodedOutputStream;
import io.nyala.function.expression.Expression;
import io.nyala.plan.WireTags.NodeTag;
import java.io.IOException;
import java.util.List;

/** Encodes a fragment. Each record is written in the order of its components. */
final class PlanWriter extends ExpressionWriter {
    private interface ElementWriter<T> {
        void writeElement(T element) throws IOException;
    }

    PlanWriter(CodedOutputStream output) {
        super(output);
    }

    void writeFragment(Fragment fragment) throws IOException {
        output.writeUInt32NoTag(fragment.id());
        writeNode(fragment.root());
        writeEnum(fragment.placement());
        writeEnum(fragment.output());
        writeColumns(fragment.hashColumns());
        output.writeInt64NoTag(fragment.estimatedInputBytes());
        output.writeSInt32NoTag(fragment.hashGroup());
        FrequentKeys frequentKeys = fragment.frequentKeys();
        if (frequentKeys != null) {
            writeExpression(frequentKeys.condition());
            output.writeBoolNoTag(frequentKeys.isCopied());
        }
    }

    private void writeNode(PlanNode node) throws IOException {
        switch (node) {
            case PlanNode.Unary unary -> writeUnary(unary);
            case PlanNode.TopGroupStep step -> writeTopGroupStep(step);
            case PlanNode.TableScan scan -> {
                RollupReference rollup = scan.rollup();
                writeEnum(rollup == null ? NodeTag.TABLE_SCAN : NodeTag.ROLLUP_SCAN);
                output.writeUInt32NoTag(scan.scanId());
                output.writeInt64NoTag(scan.tableId());
                output.writeStringNoTag(scan.tableName());
                writeList(scan.columns(), this::writeScanColumn);
                writeExpression(scan.filter());
                writeColumns(scan.outputs());
                output.writeBoolNoTag(scan.isReplicated());
                if (rollup != null) {
                    output.writeStringNoTag(rollup.name());
                    output.writeBytesNoTag(rollup.definition());
                    writeList(rollup.tableColumnIds(), output::writeUInt32NoTag);
                    output.writeUInt32NoTag(rollup.reductionLog2());
                    output.writeBoolNoTag(rollup.isBuiltOnDemand());
                }
            }
            case PlanNode.Values values -> {
                writeEnum(NodeTag.VALUES);
                writeColumns(values.outputs());
                writeRows(values.rows());
            }
            case PlanNode.Join join -> {
                writeEnum(NodeTag.JOIN);
                writeEnum(join.kind());
                writeNode(join.left());
                writeNode(join.right());
                writeList(join.keys(), this::writeJoinKey);
                writeExpression(join.condition());
                writeNullableColumn(join.mark());
                AsofKey asofKey = join.asofKey();
                output.writeBoolNoTag(asofKey != null);
                if (asofKey != null) {
                    writeColumn(asofKey.left());
                    writeEnum(asofKey.operator());
                    writeColumn(asofKey.right());
                }
            }
            case PlanNode.UnionAll union -> {
                writeEnum(NodeTag.UNION_ALL);
                writeList(union.inputs(), this::writeNode);
                writeList(union.inputColumns(), this::writeColumns);
                writeColumns(union.outputs());
            }
            case PlanNode.RecursiveUnion union -> {
                writeEnum(NodeTag.RECURSIVE_UNION);
                output.writeUInt32NoTag(union.workTableId());
                writeNode(union.anchor());
                writeNode(union.step());
                output.writeBoolNoTag(union.isDistinct());
                writeColumns(union.outputs());
            }
            case PlanNode.WorkTableScan scan -> {
                writeEnum(NodeTag.WORK_TABLE_SCAN);
                output.writeUInt32NoTag(scan.workTableId());
                writeColumns(scan.outputs());
            }
            case PlanNode.RemoteSource source -> {
                writeEnum(source.mergeKeys().isEmpty() ? NodeTag.REMOTE_SOURCE : NodeTag.MERGING_REMOTE_SOURCE);
                output.writeUInt32NoTag(source.fragmentId());
                writeColumns(source.outputs());
                if (!source.mergeKeys().isEmpty()) {
                    writeSortKeys(source.mergeKeys());
                }
            }
            case PlanNode.SharedScan scan -> {
                writeEnum(NodeTag.SHARED_SCAN);
                output.writeUInt32NoTag(scan.sharedId());
                writeColumns(scan.outputs());
                writeList(scan.columnIndexes(), output::writeUInt32NoTag);
            }
            case PlanNode.VirtualScan _, PlanNode.DependentJoin _ ->
                throw new IllegalArgumentException(node.getClass().getSimpleName() + " cannot be sent to a worker");
        }
    }

    private void writeTopGroupStep(PlanNode.TopGroupStep step) throws IOException {
        switch (step) {
            case PlanNode.TopGroupFilter filter -> {
                writeEnum(NodeTag.TOP_GROUP_FILTER);
                writeNode(filter.input());
                writeNode(filter.candidates());
                writeRanking(filter.ranking());
            }
            case PlanNode.GroupBounds bounds -> {
                writeEnum(NodeTag.GROUP_BOUNDS);
                output.writeUInt32NoTag(bounds.fragmentId());
                writeColumns(bounds.outputs());
            }
            case PlanNode.CandidateBuckets buckets -> {
                writeEnum(NodeTag.CANDIDATE_BUCKETS);
                writeNode(buckets.input());
                writeRanking(buckets.ranking());
                writeColumn(buckets.bucket());
            }
        }
    }

    private void writeRanking(GroupRanking ranking) throws IOException {
        writeColumns(ranking.keys());
        writeEnum(ranking.order());
        writeColumns(ranking.states());
        output.writeBoolNoTag(ranking.isNullsFirst());
        output.writeUInt32NoTag(ranking.groupLimit());
        output.writeUInt32NoTag(ranking.reportedBucketCount());
    }

    private void writeUnary(PlanNode.Unary node) throws IOException {
        switch (node) {
            case PlanNode.Filter filter -> {
                writeHeader(NodeTag.FILTER, node);
                writeExpression(filter.condition());
            }
            case PlanNode.Project project -> {
                writeHeader(NodeTag.PROJECT, node);
                writeColumns(project.outputs());
                writeExpressions(project.expressions());
            }
            case PlanNode.Unnest unnest -> {
                writeHeader(NodeTag.UNNEST, node);
                writeList(unnest.calls(), this::writeSetCall);
                writeNullableColumn(unnest.ordinality());
            }
            case PlanNode.Aggregate aggregate -> {
                writeHeader(NodeTag.AGGREGATE, node);
                writeColumns(aggregate.keys());
                writeList(aggregate.calls(), this::writeAggregateCall);
                writeEnum(aggregate.step());
            }
            case PlanNode.Expand expand -> {
                writeHeader(NodeTag.EXPAND, node);
                writeColumns(expand.outputs());
                writeRows(expand.projections());
            }
            case PlanNode.Window window -> {
                writeHeader(NodeTag.WINDOW, node);
                writeColumns(window.partitionBy());
                writeSortKeys(window.orderBy());
                writeList(window.calls(), this::writeWindowCall);
            }
            case PlanNode.RankFilter filter -> {
                writeHeader(NodeTag.RANK_FILTER, node);
                writeColumns(filter.partitionBy());
                writeSortKeys(List.of(filter.key()));
                output.writeUInt32NoTag(filter.maxRank() | (filter.isDense() ? WireTags.DENSE_RANK_FLAG : 0));
            }
            case PlanNode.SecurityBarrier _ ->
                throw new IllegalArgumentException("a SecurityBarrier cannot be part of a fragment");
            case PlanNode.Sort sort -> {
                writeHeader(NodeTag.SORT, node);
                writeSortKeys(sort.keys());
            }
            case PlanNode.TopN topN -> {
                writeHeader(NodeTag.TOP_N, node);
                writeSortKeys(topN.keys());
                output.writeInt64NoTag(topN.rowCount());
            }
            case PlanNode.Limit limit -> {
                writeHeader(NodeTag.LIMIT, node);
                output.writeInt64NoTag(limit.offset());
                output.writeInt64NoTag(limit.rowCount());
            }
            case PlanNode.TableWrite write -> {
                writeHeader(NodeTag.TABLE_WRITE, node);
                output.writeInt64NoTag(write.tableId());
                writeList(write.columns(), this::writeScanColumn);
                writeList(write.columnNames(), output::writeStringNoTag);
                writeList(write.sortColumnIds(), output::writeUInt32NoTag);
                writeList(write.boundColumnIds(), output::writeUInt32NoTag);
                writeColumn(write.output());
            }
        }
    }

    private void writeHeader(NodeTag tag, PlanNode.Unary node) throws IOException {
        writeEnum(tag);
        writeNode(node.input());
    }

    private void writeRows(List<List<Expression>> rows) throws IOException {
        writeList(rows, this::writeExpressions);
    }

    private void writeScanColumn(PlanNode.ScanColumn column) throws IOException {
        writeColumn(column.column());
        output.writeSInt32NoTag(column.tableColumnId());
        output.writeSInt32NoTag(column.partitionKeyIndex());
        writeList(column.fieldPath(), output::writeStringNoTag);
    }

    private void writeJoinKey(JoinKey key) throws IOException {
        writeColumn(key.left());
        writeColumn(key.right());
        writeEnum(key.nullMatching());
    }

    private void writeSetCall(PlanNode.SetCall call) throws IOException {
        output.writeStringNoTag(call.name());
        writeExpressions(call.arguments());
        writeColumns(call.outputs());
    }

    private void writeAggregateCall(AggregateCall call) throws IOException {
        output.writeStringNoTag(call.name());
        writeColumns(call.arguments());
        writeNullableColumn(call.filter());
        output.writeBoolNoTag(call.isDistinct());
        writeSortKeys(call.orderBy());
        writeColumns(call.inputStates());
        writeColumns(call.outputs());
    }

    private void writeWindowCall(WindowCall call) throws IOException {
        output.writeStringNoTag(call.name());
        writeColumns(call.arguments());
        writeNullableColumn(call.filter());
        WindowCall.Frame frame = call.frame();
        writeEnum(frame.unit());
        for (WindowCall.Bound bound : List.of(frame.start(), frame.end())) {
            writeEnum(bound.kind());
            writeNullableColumn(bound.value());
        }
        writeEnum(frame.exclusion());
        writeNullableColumn(frame.rangeKey());
        writeColumn(call.output());
    }

    private void writeSortKeys(List<SortKey> keys) throws IOException {
        writeList(keys, key -> {
            writeColumn(key.column());
            output.writeBoolNoTag(key.isDescending());
            output.writeBoolNoTag(key.isNullsFirst());
        });
    }

    private <T> void writeList(List<T> elements, ElementWriter<T> writer) throws IOException {
        output.writeUInt32NoTag(elements.size());
        for (T element : elements) {
            writer.writeElement(element);
        }
    }
}
