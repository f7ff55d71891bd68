package io.nyala.optimizer.partition;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.PlanningContext;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanTraversal;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The statistics on which the estimates of one statement may depend. Its role can measure any estimate, by the order of the rows
 * of a join or by max_scanned_bytes. Confined to one thread. See journal/bugs/security-1440-estimates-reveal-hidden-values.md.
 */
public final class VisibleStatistics {
    private static final Duration HIDDEN_RANGE_STEP = Duration.ofDays(32);

    private final PlanningContext context;
    /** The tables whose extremes may be those of hidden values. */
    private final Set<Integer> hiddenTableIds;

    private final IdentityHashMap<TableMetadata, TableStatistics> statisticsByTable = new IdentityHashMap<>();

    /** @param root the analyzer's plan */
    public VisibleStatistics(PlanningContext context, PlanNode root) {
        this.context = context;
        hiddenTableIds = PlanTraversal.findNodes(root, SecurityBarrier.class).stream()
                .filter(barrier ->
                        barrier.hidesRows() || PlanTraversal.containsNode(barrier, VisibleStatistics::computesValue))
                .flatMap(barrier -> PlanTraversal.findNodes(barrier, PlanNode.TableScan.class).stream())
                .map(scan -> (int) scan.tableId())
                .collect(Collectors.toSet());
    }

    public TableStatistics getStatistics(TableMetadata table) {
        return statisticsByTable.computeIfAbsent(table, this::restrictStatistics);
    }

    /**
     * Returns the distinct count for max_scanned_bytes, which needs one, or 0 if it is unknown. That of a guessable column is
     * the nearest power of four, which a writer can observe changing only once per quadrupling.
     */
    long estimateDistinctCount(TableMetadata table, int columnId) {
        ColumnStatistics measured = table.getStatistics().columnsById().get(columnId);
        long count = measured == null ? 0 : measured.distinctCount();
        return count == 0
                        || !context.guessableColumnFinder().apply(table.getId()).contains(columnId)
                ? count
                : 1L << (2 * Math.round(Math.log((double) count) / Math.log(4)));
    }

    /** The estimate of such an output follows the extremes of its operands, which the view may omit or round. */
    private static boolean computesValue(PlanNode node) {
        return node instanceof PlanNode.Project project
                && project.expressions().stream()
                        .anyMatch(value -> !value.getChildren().isEmpty());
    }

    private TableStatistics restrictStatistics(TableMetadata table) {
        TableStatistics statistics = table.getStatistics();
        Set<Integer> guessableIds = context.guessableColumnFinder().apply(table.getId());
        boolean isHidden = hiddenTableIds.contains(table.getId());
        if (guessableIds.isEmpty() && !isHidden) {
            return statistics;
        }
        Map<Integer, ColumnStatistics> columnsById = new HashMap<>();
        for (Column column : table.getColumns()) {
            ColumnStatistics measured = statistics.columnsById().get(column.id());
            if (measured != null && guessableIds.contains(column.id())) {
                ColumnStatistics range =
                        hideRange(table, column, new ColumnStatistics(0, 0, measured.minimum(), measured.maximum()));
                if (range.minimum() != null) {
                    columnsById.put(column.id(), range);
                }
            } else if (measured != null) {
                columnsById.put(column.id(), isHidden ? hideRange(table, column, measured) : measured);
            }
        }
        return new TableStatistics(statistics.rowCount(), statistics.sizeBytes(), statistics.fileCount(), columnsById);
    }

    /** A partition key of time keeps rounded extremes, or recent days would seem a third of the table. */
    private static ColumnStatistics hideRange(TableMetadata table, Column column, ColumnStatistics statistics) {
        long step = switch (column.type().kind()) {
            case DATE -> HIDDEN_RANGE_STEP.toDays();
            case TIMESTAMP, TIMESTAMPTZ -> HIDDEN_RANGE_STEP.toSeconds() * 1_000_000;
            default -> 0;
        };
        return step > 0
                        && table.getPartitionKey().contains(column)
                        && statistics.minimum() instanceof Long minimum
                        && statistics.maximum() instanceof Long maximum
                ? new ColumnStatistics(
                        statistics.distinctCount(),
                        statistics.nullFraction(),
                        (long) (Math.floorDiv(minimum, step) * (double) step),
                        (long) ((Math.floorDiv(maximum, step) + 1) * (double) step))
                : new ColumnStatistics(statistics.distinctCount(), statistics.nullFraction(), null, null);
    }
}
