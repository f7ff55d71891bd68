package io.nyala.execution.window;

import io.nyala.execution.batch.Columns;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** A Window node that reads batches of inputColumns, and emits passedColumns followed by the output of each call. */
public record WindowLayout(PlanNode.Window node, List<Column> inputColumns, List<Column> passedColumns) {
    /** Returns the columns that the keys and calls of node read. */
    public static Set<Column> getUsedColumns(PlanNode.Window node) {
        Set<Column> columns = new HashSet<>(node.partitionBy());
        node.orderBy().forEach(key -> columns.add(key.column()));
        for (WindowCall call : node.calls()) {
            WindowCall.Frame frame = call.frame();
            columns.addAll(call.arguments());
            Stream.of(
                            call.filter(),
                            frame.rangeKey(),
                            frame.start().value(),
                            frame.end().value())
                    .filter(Objects::nonNull)
                    .forEach(columns::add);
        }
        return columns;
    }

    public List<Column> getOutputColumns() {
        List<Column> columns = new ArrayList<>(passedColumns);
        node.calls().forEach(call -> columns.add(call.output()));
        return columns;
    }

    int[] getPartitionIndexes() {
        return Columns.getIndexes(inputColumns, node.partitionBy());
    }

    int[] getOrderIndexes() {
        return Columns.getIndexes(
                inputColumns, node.orderBy().stream().map(SortKey::column).toList());
    }

    /** Whether the input is one partition, which one instance delivers in the order of ORDER BY. */
    boolean hasMergedInput() {
        return node.partitionBy().isEmpty()
                && !node.orderBy().isEmpty()
                && node.input() instanceof PlanNode.RemoteSource source
                && source.mergeKeys().equals(node.orderBy());
    }

    /** Returns the partition keys, followed by the keys of ORDER BY, or none if the input arrives in that order. */
    List<SortKey> getSortKeys() {
        if (hasMergedInput()) {
            return List.of();
        }
        List<SortKey> keys = new ArrayList<>();
        node.partitionBy().forEach(column -> keys.add(new SortKey(column, false, false)));
        keys.addAll(node.orderBy());
        return keys;
    }
}
