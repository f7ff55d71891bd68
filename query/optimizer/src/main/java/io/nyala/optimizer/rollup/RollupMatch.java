package io.nyala.optimizer.rollup;

import io.nyala.function.aggregate.IntegerSetAccumulator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.registry.StateAggregates;
import io.nyala.metadata.ScanTableIds;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.Rollup;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ExpressionPrinter;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.RollupReference;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.rollup.KeyTranslator;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import io.nyala.plan.rollup.TimeBucket;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rewrites one aggregate to read one rollup in place of the start of a FactPath. */
final class RollupMatch {
    /** Holds the row count of any group. */
    private static final DataType WEIGHT_TYPE = DataType.ofNumeric(DataType.MAX_LONG_PRECISION, 0);

    /** The part of a query's memory on one node that the bitmaps of one call may take. */
    private static final double MAX_BITMAP_SHARE = 1.0 / 16;

    /** The merge of one container of a sparse bitmap takes about as long as a DISTINCT of this many rows. */
    private static final double ROWS_PER_CONTAINER = 32;

    /** A column whose values fit this many containers has bitmaps that are quick to search and merge. */
    private static final double MAX_DENSE_CONTAINER_COUNT = 64;

    /** Merging this many containers takes milliseconds. */
    private static final double MAX_NEGLIGIBLE_CONTAINER_COUNT = 10_000;

    private final Rollup rollup;
    private final RollupDefinition definition;
    private final FactPath path;
    private final PlanningContext context;
    private final PlanningState state;
    private final KeyTranslator translator;

    /** The conditions on the second table, in terms of the keys. */
    private final List<Expression> joinedConjuncts = new ArrayList<>();
    /** The outputs of the new scan, by their index among the stored columns. */
    private final SortedMap<Integer, ScanColumn> outputsByIndex = new TreeMap<>();
    /** The inputs of the new aggregate. */
    private final Map<Column, Expression> inputs = new LinkedHashMap<>();

    private final List<AggregateCall> calls = new ArrayList<>();
    /** What the new scan evaluates for each row of a file that the rollup does not cover. */
    private final Set<Expression> evaluatedExpressions = new HashSet<>();

    private final Set<Measure> evaluatedMeasures = new HashSet<>();

    RollupMatch(Rollup rollup, FactPath path, PlanningContext context, PlanningState state) {
        this.rollup = rollup;
        this.definition = rollup.definition();
        this.path = path;
        this.context = context;
        this.state = state;
        translator = new KeyTranslator(definition, this::useKey, context.evaluationContext());
    }

    /** @param reductionLog2 that of the RollupReference */
    PlanNode rewriteAggregate(Grouping grouping, int reductionLog2) throws MismatchException {
        checkScanFilter();
        for (Column key : grouping.listInputKeys()) {
            inputs.put(key, translateExpression(key));
        }
        Map<Column, Expression> results =
                Plans.createPassThrough(grouping.sets().keys());
        for (AggregateCall call : grouping.sets().calls()) {
            results.put(call.outputs().getFirst(), rewriteCall(call, grouping));
        }
        // The first pass only collects the keys that the operators use.
        rewriteOperators(createScan(0));
        checkErrors(grouping);
        PlanNode rows = Plans.createProject(rewriteOperators(createScan(reductionLog2)), inputs);
        return Plans.createProject(grouping.createAggregate(rows, calls, context.columnAllocator()), results);
    }

    private void checkScanFilter() throws MismatchException {
        List<Expression> conjuncts = new ArrayList<>(path.listScanConjuncts());
        List<Expression> required = definition.listScans().stream()
                .flatMap(scan -> Expressions.splitConjuncts(scan.filter()).stream())
                .toList();
        if (!conjuncts.containsAll(required) || !required.stream().allMatch(this::isValidInZone)) {
            throw new MismatchException(() -> "the query lacks a condition of its WHERE clause");
        }
        conjuncts.removeAll(required);
        KeyTranslator checker = new KeyTranslator(
                definition,
                index -> new Column(0, "", definition.keys().get(index).type()),
                context.evaluationContext());
        for (Expression conjunct : conjuncts) {
            if (checker.translateExpression(conjunct) == null) {
                throw createKeyMismatch(conjunct);
            }
        }
        if (path.joined != null) {
            TableScan scan = path.joined.scan();
            for (Expression conjunct :
                    state.pruner().pruneScan(scan).getPartitions().getRowConjuncts(scan)) {
                if (!required.contains(path.inlineExpression(conjunct))) {
                    joinedConjuncts.add(translateExpression(conjunct));
                }
            }
        }
    }

    /** Returns the value of call, and adds the calls that compute it. */
    private Expression rewriteCall(AggregateCall call, Grouping grouping) throws MismatchException {
        Column output = call.outputs().getFirst();
        Measure measure = path.createMeasure(call);
        Measure stored = Measures.findStoredForm(call, measure);
        if (stored != null
                && (!call.isDistinct()
                        || (fitsInMemory(measure.arguments().getFirst(), estimateGroupCount(grouping))
                                && isCheaperThanScan(measure.arguments().getFirst())))) {
            String name = call.isDistinct() ? stored.name() : call.name();
            Measure unfiltered = new Measure(stored.name(), stored.arguments(), Literal.TRUE);
            if (isStored(stored)) {
                return addMergeCall(name, stored, Literal.TRUE, output);
            } else if (isStored(unfiltered)) {
                return addMergeCall(name, unfiltered, translateExpression(measure.filter()), output);
            }
        }
        MismatchException mismatch = new MismatchException(() -> "it does not store %s(%s%s)%s"
                .formatted(
                        call.name(),
                        call.isDistinct() ? "DISTINCT " : "",
                        String.join(", ", Plans.mapList(measure.arguments(), path::formatExpression)),
                        call.filter() == null ? "" : " with this FILTER"));
        if (measure.arguments().stream().anyMatch(argument -> translator.translateExpression(argument) == null)) {
            throw mismatch;
        } else if (Measures.ignoresDuplicates(call)) {
            for (Column column : AggregateCalls.getInputColumns(List.of(call))) {
                inputs.put(column, translateExpression(column));
            }
            calls.add(call);
            return output;
        } else if (call.name().equals("count")) {
            List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(measure.filter()));
            measure.arguments().forEach(argument -> conjuncts.add(Predicates.createIsNotNull(argument)));
            return addMergeCall(
                    "count", Measure.ROW_COUNT, translateExpression(Expressions.combineConjuncts(conjuncts)), output);
        } else if (call.name().equals("sum")
                && canMultiply(call.arguments().getFirst().type())) {
            return addWeightedSum(measure, output);
        }
        throw mismatch;
    }

    /** Whether one node can hold the bitmaps of an integer for all groups. Unlike the rows of a DISTINCT, they cannot be divided. */
    private boolean fitsInMemory(Expression value, double groupCount) {
        double rowCount = (double) state.pruner().pruneScan(path.scan).getRowCount();
        return groupCount
                        * ValueSet.estimateSet(path, state, value, rowCount / groupCount)
                                .estimateBitmapBytes(IntegerSetAccumulator.ISOLATED_VALUE_BYTES)
                <= MAX_BITMAP_SHARE * (double) context.nodeMemoryBytes();
    }

    /** Whether merging the stored bitmaps of an integer costs less than its rows. Each sparse value has a container of its own. */
    private boolean isCheaperThanScan(Expression value) throws MismatchException {
        double rowCount = (double) state.pruner().pruneScan(path.scan).getRowCount();
        double reduction = new ReductionEstimator(path, state).estimateReduction(definition);
        double mergedCount = rowCount
                / reduction
                * ValueSet.estimateSet(path, state, value, reduction).estimateContainerCount();
        return ValueSet.estimateSet(path, state, value, rowCount).estimateContainerCount() <= MAX_DENSE_CONTAINER_COUNT
                || mergedCount <= Math.max(MAX_NEGLIGIBLE_CONTAINER_COUNT, rowCount / ROWS_PER_CONTAINER);
    }

    private double estimateGroupCount(Grouping grouping) {
        return Math.max(
                1,
                state.estimator()
                        .estimateNode(new PlanNode.Aggregate(
                                grouping.sets().input(),
                                grouping.listInputKeys(),
                                List.of(),
                                PlanNode.AggregateStep.SINGLE))
                        .rowCount());
    }

    private Optional<ScanColumn> findScanColumn(TableScan scan, Expression sourceValue) {
        return scan.columns().stream()
                .filter(column -> path.inlineExpression(column.column()).equals(sourceValue))
                .findFirst();
    }

    private static boolean canMultiply(DataType type) {
        return type.kind().isInteger() || (type.isFixedNumeric() && type.precision() <= DataType.MAX_LONG_PRECISION);
    }

    /** Sums a value that is constant in each group, such as a column of a joined dimension. */
    private Expression addWeightedSum(Measure measure, Column output) throws MismatchException {
        Expression weight = new Cast(useStates(Measure.ROW_COUNT).getFirst(), WEIGHT_TYPE, false);
        Column product = addInput(FunctionRegistry.resolveOperator(
                "*", List.of(translateExpression(measure.arguments().getFirst()), weight)));
        Column sum = context.columnAllocator()
                .allocateColumn(
                        "sum",
                        FunctionRegistry.getAggregate("sum", List.of(product.type()))
                                .getResultType());
        calls.add(Plans.createAggregateCall(
                "sum", List.of(product), addFilter(translateExpression(measure.filter())), sum));
        return new Cast(sum, output.type(), false);
    }

    private Column addMergeCall(String name, Measure stored, Expression filter, Column output) {
        List<Column> arguments = Plans.concatenate(
                Plans.mapList(stored.arguments(), argument -> addInput(new Literal(null, argument.type()))),
                Plans.mapList(useStates(stored), this::addInput));
        calls.add(Plans.createAggregateCall(
                StateAggregates.getMergeName(name, stored.arguments().size()), arguments, addFilter(filter), output));
        return output;
    }

    private @Nullable Column addFilter(Expression filter) {
        return filter.equals(Literal.TRUE) ? null : addInput(filter);
    }

    private Column addInput(Expression value) {
        Column column = value instanceof Column existing
                ? existing
                : context.columnAllocator().allocateColumn(ExpressionPrinter.formatExpression(value), value.type());
        inputs.put(column, value);
        return column;
    }

    private boolean isStored(Measure measure) {
        return definition.measures().contains(measure)
                && measure.listExpressions().stream().allMatch(this::isValidInZone);
    }

    private boolean isValidInZone(Expression expression) {
        return KeyTranslator.isValidInZone(
                definition, expression, context.evaluationContext().zone());
    }

    private List<Column> useStates(Measure measure) {
        evaluatedMeasures.add(measure);
        evaluatedExpressions.addAll(measure.listExpressions());
        int offset = definition.listStateOffsets().get(definition.measures().indexOf(measure));
        List<Column> states = new ArrayList<>();
        for (DataType type : measure.getStateTypes()) {
            states.add(outputsByIndex
                    .computeIfAbsent(offset + states.size(), index -> createOutput(index, measure.name(), type))
                    .column());
        }
        return states;
    }

    /** A key that is a column keeps its identity, and with it its statistics, and in the first table its file bounds. */
    private Column useKey(int keyIndex) {
        Expression key = definition.keys().get(keyIndex);
        evaluatedExpressions.add(key);
        return outputsByIndex
                .computeIfAbsent(
                        keyIndex,
                        _ -> findScanColumn(path.scan, key)
                                .or(() -> findScanColumn(path.listScans().getLast(), key)
                                        .map(joined -> new ScanColumn(
                                                joined.column(), SystemColumns.convertRollupColumnIndex(keyIndex), -1)))
                                .orElseGet(() -> createOutput(keyIndex, path.formatExpression(key), key.type())))
                .column();
    }

    private ScanColumn createOutput(int index, String name, DataType type) {
        return new ScanColumn(
                context.columnAllocator().allocateColumn(name, type),
                SystemColumns.convertRollupColumnIndex(index),
                -1);
    }

    private TableScan createScan(int reductionLog2) {
        TableScan scan = path.scan;
        Set<Column> filterColumns = Expressions.getColumns(scan.filter());
        Set<ScanColumn> columns = new LinkedHashSet<>(outputsByIndex.values());
        columns.addAll(Plans.filterList(scan.columns(), column -> filterColumns.contains(column.column())));
        return new TableScan(
                scan.scanId(),
                scan.tableId(),
                scan.tableName(),
                List.copyOf(columns),
                Expressions.combineConjuncts(
                        Plans.concatenate(Expressions.splitConjuncts(scan.filter()), joinedConjuncts)),
                Plans.mapList(outputsByIndex.values(), ScanColumn::column),
                false,
                new RollupReference(
                        rollup.name(),
                        rollup.encodedDefinition(),
                        definition.source().listTableColumnIds(),
                        reductionLog2,
                        path.joined == null
                                && (definition.isAutomatic()
                                        || ScanTableIds.getTable(context.snapshot(), scan.tableId())
                                                .isExternal()),
                        path.joined));
    }

    /** Each rewritten operator passes on all of its input, and omits the outputs that the keys do not determine. */
    private PlanNode rewriteOperators(TableScan scan) throws MismatchException {
        PlanNode oldInput = path.start;
        PlanNode newInput = scan;
        for (PlanNode node : path.operators) {
            newInput = rewriteOperator(node, oldInput, newInput);
            oldInput = node;
        }
        return newInput;
    }

    private PlanNode rewriteOperator(PlanNode node, PlanNode oldInput, PlanNode newInput) throws MismatchException {
        if (node instanceof Project) {
            // Its expressions have been inlined where they are used.
            return newInput;
        }
        Map<Expression, Expression> translations = new HashMap<>();
        for (Expression expression : NodeExpressions.getExpressions(node)) {
            translations.put(expression, translateExpression(expression));
        }
        PlanNode translated = ExpressionRewrites.rewriteExpressions(
                node, expression -> Objects.requireNonNull(translations.get(expression)));
        Set<Column> joinKeys = new HashSet<>();
        NodeExpressions.collectUsedColumns(translated, joinKeys);
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        for (Column column : Plans.filterList(oldInput.getOutputColumns(), joinKeys::contains)) {
            assignments.put(column, translateExpression(column));
        }
        newInput.getOutputColumns().forEach(assignments::remove);
        PlanNode input = Plans.appendColumns(newInput, assignments);
        return PlanTraversal.rewriteInputs(translated, other -> other == oldInput ? input : other);
    }

    /**
     * The new scan also evaluates rows that the query excludes. If one of them fails, the statement is planned again without
     * rollups. That must be rare, and impossible for a hidden row, which the time of the second attempt would reveal.
     */
    private void checkErrors(Grouping grouping) throws MismatchException {
        boolean dropsRows = false;
        boolean scansHiddenRows = false;
        for (PlanNode node : path.operators) {
            dropsRows |= node instanceof PlanNode.Filter || node instanceof PlanNode.Join;
            scansHiddenRows |= dropsRows && node instanceof PlanNode.SecurityBarrier;
        }
        List<Expression> unconditional = dropsRows
                ? List.of()
                : Plans.mapList(
                        Plans.concatenate(
                                grouping.listInputKeys(),
                                AggregateCalls.getInputColumns(grouping.sets().calls())),
                        path::inlineExpression);
        for (Expression expression : evaluatedExpressions) {
            if (!unconditional.contains(expression)
                    && (scansHiddenRows ? FunctionRegistry.canFail(expression) : needsGuard(expression))) {
                throw new MismatchException(
                        () -> path.formatExpression(expression) + " can fail for a row that the query excludes");
            }
        }
        for (Measure measure : evaluatedMeasures) {
            if (scansHiddenRows && Measures.canFail(measure)) {
                throw new MismatchException(() -> measure.name() + " can fail for a row that the query excludes");
            }
        }
    }

    /** A function of a timestamp with a known unit can only overflow, like the cast that replaces it here. */
    private static boolean needsGuard(Expression expression) {
        return Predicates.needsGuard(Expressions.rewriteBottomUp(expression, node -> {
            TimeBucket bucket = TimeBucket.findGranularity(node);
            return bucket == null ? node : new Cast(bucket.operand(), node.type(), false);
        }));
    }

    private Expression translateExpression(Expression expression) throws MismatchException {
        Expression inlined = path.inlineExpression(expression);
        Expression translated = translator.translateExpression(inlined);
        if (translated == null) {
            throw createKeyMismatch(inlined);
        }
        return translated;
    }

    private MismatchException createKeyMismatch(Expression expression) {
        return new MismatchException(() -> "its keys do not determine " + path.formatExpression(expression)
                + (definition.keys().stream().allMatch(this::isValidInZone)
                        ? ""
                        : " outside time zone " + definition.zone()));
    }
}
