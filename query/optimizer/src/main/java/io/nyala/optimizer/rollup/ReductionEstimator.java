package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.TimeBucket;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;

/** Estimates how many rows of its first table a rollup has per stored group, in the files that path reads. */
record ReductionEstimator(FactPath path, PlanningState state) {
    /** Bit-packed, for groups of few rows. */
    private static final int FIXED_STATE_BYTES = 2;

    private static final int VARIABLE_STATE_BYTES = 24;
    /** The headers of a bitmap with one value. */
    private static final int STORED_CONTAINER_BYTES = 20;
    /** A sketch stops growing at about this size. */
    private static final int MAX_SKETCH_BYTES = 16 << 10;

    /** Throws if a file of path has too many partners. */
    double estimateReduction(RollupDefinition definition) throws MismatchException {
        double rowCount = Math.max(
                1, (double) state.pruner().pruneScan(path.scan).getRowCount() / Math.max(1, countEntries(definition)));
        return Math.max(1, rowCount / estimateGroupCount(definition, rowCount));
    }

    /** Estimates the bytes of one stored group, whose keys take the bits that their distinct values need. */
    double estimateGroupBytes(RollupDefinition definition) {
        double keyBits = Math.log(estimateGroupCount(definition, (double) Long.MAX_VALUE)) / Math.log(2);
        return keyBits / Byte.SIZE
                + definition.measures().stream()
                        .filter(measure -> !measure.equals(RollupDefinition.Measure.ROW_COUNT))
                        .mapToInt(measure -> measure.getStateTypes().stream()
                                        .anyMatch(type -> type.getPhysicalType() == PhysicalType.BYTES)
                                ? VARIABLE_STATE_BYTES
                                : FIXED_STATE_BYTES)
                        .sum();
    }

    /** Estimates the bytes of the bitmaps and sketches of one stored group of groupRowCount rows. */
    double estimateSetBytes(RollupDefinition definition, double groupRowCount) {
        return definition.measures().stream()
                .filter(measure -> measure.getStateTypes().equals(List.of(DataType.BYTEA)))
                .mapToDouble(measure -> {
                    ValueSet values = ValueSet.estimateSet(
                            path, state, measure.arguments().getFirst(), groupRowCount);
                    return VARIABLE_STATE_BYTES
                            + switch (measure.name()) {
                                case Measures.DISTINCT_COUNT -> values.estimateBitmapBytes(STORED_CONTAINER_BYTES);
                                case "approx_percentile" -> Math.min(MAX_SKETCH_BYTES, Double.BYTES * groupRowCount);
                                default -> Math.min(MAX_SKETCH_BYTES, Integer.BYTES * values.valueCount());
                            };
                })
                .sum();
    }

    /** Estimates the rows of the second table that a row of the first one joins, before any condition. */
    double estimateJoinFanout(JoinedScan joined) {
        TableStatistics table = state.pruner().getStatistics(joined.scan());
        double keyCount = 1;
        for (ScanColumn column : joined.scan().columns()) {
            ColumnStatistics statistics = table.columnsById().get(column.tableColumnId());
            if (statistics != null
                    && joined.keys().stream().anyMatch(key -> key.right().equals(column.column()))) {
                keyCount *= (double) Math.max(1, statistics.distinctCount());
            }
        }
        return (double) table.rowCount() / keyCount;
    }

    private double estimateGroupCount(RollupDefinition definition, double rowCount) {
        double groupCount = 1;
        for (int index = 0; index < definition.listScans().size(); index++) {
            groupCount *= estimateGroupCount(
                    definition.keys(),
                    definition.listScans().get(index),
                    path.listScans().get(index),
                    rowCount);
        }
        return Math.max(1, groupCount);
    }

    private int countEntries(RollupDefinition definition) throws MismatchException {
        int fileCount = state.pruner().pruneScan(path.scan).getFileCount();
        if (path.joined == null || definition.joined() == null) {
            return fileCount;
        }
        JoinKey key = path.joined
                .keys()
                .get(path.listJoinKeys().indexOf(definition.joined().keys().getFirst()));
        IntSummaryStatistics partnerCounts = new IntSummaryStatistics();
        if (KeyOrigin.hasRanges(key.left())) {
            ScanRanges partners = state.pruner().getRanges(path.joined.scan(), key.right());
            state.pruner()
                    .getRanges(path.scan, key.left())
                    .getFiles()
                    .forEach(file -> partnerCounts.accept(partners.countOverlaps(file.range())));
        } else {
            partnerCounts.accept(state.pruner().pruneScan(path.joined.scan()).getFileCount());
        }
        if (partnerCounts.getMax() > JoinedScan.MAX_PARTNER_COUNT) {
            throw new MismatchException(() -> JoinedScan.PARTNER_LIMIT_MESSAGE);
        }
        return (int) (fileCount * Math.max(1, partnerCounts.getAverage()));
    }

    /**
     * Estimates the groups of rowCount rows by those of keys that use source.
     *
     * @param scan the query's scan of the table of source
     */
    private double estimateGroupCount(List<Expression> keys, TableScan source, TableScan scan, double rowCount) {
        TableStatistics table = state.pruner().getStatistics(scan);
        List<ScanColumn> columns = Plans.filterList(source.columns(), SystemColumns::isStored);
        List<Column> outputs = Plans.mapList(columns, ScanColumn::column);
        Set<Column> storedColumns = Set.copyOf(outputs);
        List<Expression> conjuncts = Plans.filterList(
                Expressions.splitConjuncts(source.filter()), conjunct -> Predicates.usesOnly(conjunct, storedColumns));
        Estimate rows = state.estimator()
                .estimateNode(Plans.addFilter(scan.withColumns(columns, Literal.TRUE, outputs), conjuncts));
        double selectivity = rows.rowCount() / (double) Math.max(1, table.rowCount());
        List<Expression> otherKeys = new ArrayList<>();
        double groupCount = 1;
        for (Expression key : Plans.filterList(keys, key -> Predicates.usesAny(key, storedColumns))) {
            OptionalDouble bucketCount = estimateBucketsPerFile(key, columns, table);
            groupCount *= bucketCount.orElse(1);
            if (bucketCount.isEmpty()) {
                otherKeys.add(key);
            }
        }
        return groupCount * rows.columns().estimateGroupCount(otherKeys, rowCount * selectivity);
    }

    /** Estimates a key that truncates a timestamp column, assuming that the files divide its range. */
    private static OptionalDouble estimateBucketsPerFile(
            Expression key, List<ScanColumn> columns, TableStatistics table) {
        TimeBucket bucket = TimeBucket.findBucket(key);
        for (ScanColumn column : columns) {
            ColumnStatistics statistics = table.columnsById().get(column.tableColumnId());
            if (bucket != null
                    && bucket.operand().equals(column.column())
                    && statistics != null
                    && statistics.minimum() instanceof Long minimum
                    && statistics.maximum() instanceof Long maximum) {
                return OptionalDouble.of(1
                        + ((double) maximum - minimum)
                                / bucket.estimateMicros()
                                / (double) Math.max(1, table.fileCount()));
            }
        }
        return OptionalDouble.empty();
    }
}
