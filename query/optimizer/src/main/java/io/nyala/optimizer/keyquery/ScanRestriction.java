package io.nyala.optimizer.keyquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.file.ScanFile;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.ScanFiles;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rule.ExpressionSimplifier;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** @param type the type of the column that query summarizes */
record ScanRestriction(
        PlannedQuery query, KeyQueryCondition condition, DataType type, List<FilterTarget> targets, PlanningState state)
        implements KeyQuery {
    @Override
    public PlannedQuery getQuery() {
        return query;
    }

    @Override
    public String describeTargets() {
        return String.join(
                ", ",
                Plans.mapList(
                        targets,
                        target -> target.scan().tableName() + "."
                                + target.column().name()));
    }

    @Override
    public PlannedQuery restrictScans(PlannedQuery statement, List<List<Object>> rows) {
        List<ScanFiles> scans = new ArrayList<>(statement.scans());
        List<Fragment> fragments = Plans.mapList(
                statement.plan().fragments(),
                fragment -> fragment.withRoot(PlanTraversal.rewriteBottomUp(
                        fragment.root(),
                        node -> node instanceof TableScan scan ? restrictScan(scan, rows, scans) : node)));
        return new PlannedQuery(new DistributedPlan(fragments), scans, statement.estimatedRowCounts())
                .withChecks(statement.checks());
    }

    /** The keys may then show which hidden rows match the reader's conditions. */
    private boolean hasDeferredConditions() {
        return query.scans().stream()
                .map(ScanFiles::narrowing)
                .anyMatch(narrowing -> narrowing != null && narrowing.hasDeferredConditions());
    }

    /** Replaces the files of scan in scans. */
    private TableScan restrictScan(TableScan scan, List<List<Object>> rows, List<ScanFiles> scans) {
        TableScan result = scan;
        for (FilterTarget target : targets) {
            // A column is defined by only one scan of a statement.
            if (!scan.outputs().contains(target.column())) {
                continue;
            }
            List<Expression> added = splitConjuncts(new ExpressionSimplifier(state.getEvaluationContext())
                    .simplifyCondition(condition.createCondition(target.column(), type, rows)));
            TableScan restricted = ExpressionRewrites.replaceFilter(
                    target.scan(),
                    combineConjuncts(
                            Plans.concatenate(splitConjuncts(target.scan().filter()), added)));
            Set<Long> fileIds = added.contains(Literal.FALSE)
                    ? Set.of()
                    : new HashSet<>(
                            Plans.mapList(state.pruner().listFiles(restricted, Long.MAX_VALUE), ScanFile::fileId));
            ScanFiles original = scans.get(scan.scanId());
            scans.set(
                    scan.scanId(),
                    original.narrowFiles(
                            Plans.filterList(original.files(), file -> fileIds.contains(file.fileId())),
                            target.scan(),
                            hasDeferredConditions() ? List.of() : List.of(combineConjuncts(added))));

            PrunedScan files = state.pruner().pruneScan(restricted);
            List<Expression> conjuncts = Plans.concatenate(
                    splitConjuncts(result.filter()),
                    Plans.filterList(added, files.getRowConjuncts(restricted)::contains));
            result = state.pruner()
                    .getIndexes()
                    .restrictRows(
                            ExpressionRewrites.replaceFilter(result, combineConjuncts(conjuncts)), restricted, files);
        }
        return result;
    }
}
