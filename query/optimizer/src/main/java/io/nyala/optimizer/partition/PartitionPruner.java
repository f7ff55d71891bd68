package io.nyala.optimizer.partition;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;
import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.function.ExpressionCompiler;
import io.nyala.function.RowFilter;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.Manifest;
import io.nyala.metadata.TableMetadata;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the files of a scan: first whole manifests by their key ranges, then entries by a vectorized evaluation of
 * the conditions on the partition key. Results are cached for the statement.
 */
public final class PartitionPruner {
    private final PlanningContext context;
    private final Map<Long, List<PrunedScan>> resultsByTableId = new HashMap<>();

    public PartitionPruner(PlanningContext context) {
        this.context = context;
    }

    /** Returns the index in the partition key of each of its columns that scan reads. */
    static Map<Column, Integer> getKeyIndexes(TableScan scan) {
        Map<Column, Integer> keyIndexes = new LinkedHashMap<>();
        for (ScanColumn column : scan.columns()) {
            if (column.partitionKeyIndex() >= 0) {
                keyIndexes.put(column.column(), column.partitionKeyIndex());
            }
        }
        return keyIndexes;
    }

    public PrunedScan pruneScan(TableScan scan) {
        Map<Column, Integer> keyIndexes =
                context.isEnabled(OptionalRule.PRUNE_PARTITIONS) ? getKeyIndexes(scan) : Map.of();
        List<Expression> keyConjuncts = new ArrayList<>();
        for (Expression conjunct : splitConjuncts(scan.filter())) {
            if (Predicates.dependsOnlyOn(conjunct, keyIndexes.keySet())) {
                keyConjuncts.add(conjunct);
            } else if (conjunct instanceof Or && Predicates.usesAny(conjunct, keyIndexes.keySet())) {
                keyConjuncts.addAll(splitConjuncts(Predicates.weakenCondition(conjunct, keyIndexes.keySet())));
            }
        }
        try {
            return findFiles(scan.tableId(), keyConjuncts, keyIndexes);
        } catch (NyalaException _) {
            // The error is raised only if a row that passes the other conditions reaches the failing one.
            return findFiles(scan.tableId(), Plans.filterList(keyConjuncts, Predicates::isSafeToDuplicate), keyIndexes);
        }
    }

    private PrunedScan findFiles(long tableId, List<Expression> keyConjuncts, Map<Column, Integer> keyIndexes) {
        List<PrunedScan> results = resultsByTableId.computeIfAbsent(tableId, _ -> new ArrayList<>());
        for (PrunedScan result : results) {
            if (result.getKeyConjuncts().equals(keyConjuncts)) {
                return result;
            }
        }
        TableMetadata table =
                context.snapshot().findTable(Math.toIntExact(tableId)).orElseThrow();
        PrunedScan result = new PrunedScan(table, keyConjuncts);
        if (keyConjuncts.isEmpty()) {
            table.getManifests().forEach(result::addManifest);
        } else {
            addMatchingFiles(result, combineConjuncts(keyConjuncts), keyIndexes);
        }
        results.add(result);
        return result;
    }

    private void addMatchingFiles(PrunedScan result, Expression condition, Map<Column, Integer> keyIndexes) {
        List<Column> columns = List.copyOf(Expressions.getColumns(condition));
        BoundsEvaluator evaluator = new BoundsEvaluator(condition, columns, context.evaluationContext());
        RowFilter rowFilter = ExpressionCompiler.compileFilter(condition, columns, context.evaluationContext());
        for (Manifest manifest : result.getTable().getManifests()) {
            ValueBounds[] bounds = columns.stream()
                    .map(keyIndexes::get)
                    .map(keyIndex -> ValueBounds.ofRange(
                            manifest.getKeyMinimum(keyIndex),
                            manifest.getKeyMaximum(keyIndex),
                            manifest.hasNullKey(keyIndex)))
                    .toArray(ValueBounds[]::new);
            if (evaluator.evaluateCondition(bounds) == BoundsEvaluator.Outcome.NO_ROW) {
                continue;
            }
            Vector[] keys = new Vector[columns.size()];
            Arrays.setAll(
                    keys,
                    index -> manifest.getKeyVector(
                            requireNonNull(keyIndexes.get(columns.get(index))),
                            columns.get(index).type()));
            int fileCount = manifest.getFileCount();
            int[] fileIndexes = new int[fileCount];
            int selectedCount = rowFilter.filterRows(
                    new Batch(keys, fileCount), RowRanges.getSequence(fileCount), fileCount, fileIndexes);
            if (selectedCount == fileCount) {
                result.addManifest(manifest);
            } else {
                result.addFiles(manifest, fileIndexes, selectedCount);
            }
        }
    }
}
