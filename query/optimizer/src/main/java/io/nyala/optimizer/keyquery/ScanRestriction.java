package io.nyala.optimizer.keyquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rule.ExpressionSimplifier;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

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
        List<BoundScan> scans = new ArrayList<>(statement.scans());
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
                .map(BoundScan::narrowing)
                .anyMatch(narrowing -> narrowing != null && narrowing.hasDeferredConditions());
    }

    /** Replaces the files of scan in scans. */
    private TableScan restrictScan(TableScan scan, List<List<Object>> rows, List<BoundScan> scans) {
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
            LongSet fileIds = new LongOpenHashSet();
            ScanSet matchingFiles = added.contains(Literal.FALSE)
                    ? ScanSet.EMPTY
                    : state.pruner().pruneScan(restricted).getFiles();
            for (FileCursor file = matchingFiles.openCursor(); file.advance(); ) {
                fileIds.add(file.getFileId());
            }
            BoundScan original = scans.get(scan.scanId());
            scans.set(
                    scan.scanId(),
                    original.narrowFiles(
                            original.files().filterFiles(file -> fileIds.contains(file.getFileId())),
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
