package io.nyala.analyzer.query;

import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionKind;
import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.CallOptions;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.PivotEntry;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites PIVOT to aggregates with filters, and UNPIVOT to a cross join with its labels. Both read their source once. */
final class PivotAnalyzer {
    private static final int MAX_COLUMN_COUNT = 1600;
    private static final String INDEX_NAME = "$index";
    private static final String LABEL_NAME = "$label";

    /** One combination of an entry of each key. */
    private record Cell(List<String> names, List<SqlExpression> conditions) {}

    private final Scope outerScope;
    private final FromItem source;
    private final Scope scope;
    private final int position;
    private final List<SelectItem> items = new ArrayList<>();

    /** Gives the source's columns names that are unique, and that no rename affects. */
    private final List<Field> generatedFields = new ArrayList<>();

    PivotAnalyzer(Scope outerScope, FromItem source, int position) {
        this.outerScope = outerScope;
        this.source = source;
        this.position = position;
        scope = outerScope.createChild(source.namespace(), Clause.SELECT);
    }

    FromItem analyzePivot(TableReference.Pivot pivot) {
        List<SqlExpression> inputs = new ArrayList<>();
        pivot.keys().forEach(key -> inputs.addAll(key.columns()));
        for (SelectItem aggregate : pivot.aggregates()) {
            FunctionCall call = getAggregateCall(aggregate);
            inputs.addAll(call.arguments());
            call.options().orderBy().forEach(sortItem -> inputs.add(sortItem.expression()));
            Optional.ofNullable(call.options().filter()).ifPresent(inputs::add);
        }
        pivot.groupBy()
                .forEach(column -> items.add(new SelectItem(
                        column, ((ColumnReference) column).parts().getLast())));
        if (items.isEmpty()) {
            addUnusedColumns(inputs);
        }
        List<Query.GroupingElement> groupBy = items.stream()
                .<Query.GroupingElement>map(item -> new Query.GroupingList(List.of(item.expression())))
                .toList();
        for (Cell cell : listCells(pivot)) {
            for (SelectItem aggregate : pivot.aggregates()) {
                String name = String.join("_", cell.names) + (aggregate.alias() == null ? "" : "_" + aggregate.alias());
                items.add(new SelectItem(
                        addFilter(getAggregateCall(aggregate), cell.conditions), name.isEmpty() ? "''" : name));
            }
        }
        return selectItems(source, null, groupBy);
    }

    FromItem analyzeUnpivot(TableReference.Unpivot unpivot) {
        List<PivotEntry> entries = unpivot.entries();
        addUnusedColumns(
                entries.stream().flatMap(entry -> entry.values().stream()).toList());
        List<List<SqlExpression>> labels = IntStream.range(0, entries.size())
                .mapToObj(index -> List.<SqlExpression>of(
                        new Constant(ConstantKind.NUMBER, Integer.toString(index), position),
                        new Constant(ConstantKind.STRING, entries.get(index).name(), position)))
                .toList();
        items.add(new SelectItem(createReference(LABEL_NAME), unpivot.labelName()));
        List<SqlExpression> nullTests = new ArrayList<>();
        for (String name : unpivot.valueNames()) {
            int valueIndex = nullTests.size();
            List<SqlExpression.WhenClause> clauses = IntStream.range(0, entries.size())
                    .mapToObj(index -> new SqlExpression.WhenClause(
                            labels.get(index).getFirst(),
                            entries.get(index).values().get(valueIndex)))
                    .toList();
            items.add(new SelectItem(
                    new SqlExpression.CaseWhen(createReference(INDEX_NAME), clauses, null, position), name));
            nullTests.add(new SqlExpression.ValueTest(
                    items.getLast().expression(), SqlExpression.TestedValue.NULL, true, position));
        }
        TableReference labelTable = new TableReference.DerivedTable(
                new Query(new Query.ValuesList(labels, position)),
                false,
                new TableReference.Alias(LABEL_NAME, List.of(INDEX_NAME, LABEL_NAME), position));
        FromItem join = JoinAnalyzer.analyzeJoin(
                outerScope,
                Namespace.EMPTY,
                source,
                new TableReference.JoinedTable(
                        TableReference.JoinType.INNER,
                        unpivot.source(),
                        labelTable,
                        null,
                        List.of(),
                        false,
                        false,
                        null,
                        position));
        return selectItems(join, unpivot.includesNulls() ? null : combineConditions(nullTests), List.of());
    }

    /** Adds an item for each column of the source that inputs do not use. */
    private void addUnusedColumns(List<SqlExpression> inputs) {
        Placeholders placeholders = scope.state().getPlaceholders();
        Set<Expression.Column> usedColumns =
                placeholders.getReferencedColumns(ExpressionBinder.bindExpressions(scope, inputs));
        for (Field field : Namespace.removeHidden(source.namespace().fields())) {
            if (Collections.disjoint(usedColumns, placeholders.getReferencedColumns(List.of(field.value())))) {
                generatedFields.add(new Field("$" + generatedFields.size(), scope.useField(field), null));
                items.add(
                        new SelectItem(createReference(generatedFields.getLast().name()), field.name()));
            }
        }
    }

    private List<Cell> listCells(TableReference.Pivot pivot) {
        List<Cell> cells = List.of(new Cell(List.of(), List.of()));
        for (TableReference.PivotKey key : pivot.keys()) {
            if ((long) cells.size() * key.entries().size() * pivot.aggregates().size() > MAX_COLUMN_COUNT) {
                throw Errors.createError(
                        SqlState.TOO_MANY_COLUMNS,
                        position,
                        "PIVOT can produce at most " + MAX_COLUMN_COUNT + " columns");
            }
            cells = cells.stream()
                    .flatMap(cell -> key.entries().stream().map(entry -> extendCell(cell, key, entry)))
                    .toList();
        }
        return cells;
    }

    private Cell extendCell(Cell cell, TableReference.PivotKey key, PivotEntry entry) {
        List<SqlExpression> conditions = new ArrayList<>(cell.conditions);
        for (int index = 0; index < key.columns().size(); index++) {
            SqlExpression value =
                    convertValue(entry.values().get(index), key.columns().get(index));
            conditions.add(new SqlExpression.DistinctTest(key.columns().get(index), value, true, value.position()));
        }
        return new Cell(
                Stream.concat(cell.names.stream(), Stream.of(entry.name())).toList(), conditions);
    }

    /** A comparison would widen a real key, which then differs from 0.1, and would refuse a number for a text key. */
    private SqlExpression convertValue(SqlExpression value, SqlExpression key) {
        if (!(value instanceof Constant constant)
                || constant.kind() == ConstantKind.STRING
                || constant.kind() == ConstantKind.NULL) {
            return value;
        }
        TypeKind kind = ExpressionBinder.bindExpression(scope, key).type().kind();
        return kind == TypeKind.REAL || kind.isCharacter()
                ? new Constant(ConstantKind.STRING, constant.text(), constant.position())
                : value;
    }

    private FunctionCall addFilter(FunctionCall call, List<SqlExpression> conditions) {
        CallOptions options = call.options();
        SqlExpression filter = combineConditions(Stream.concat(conditions.stream(), Stream.ofNullable(options.filter()))
                .toList());
        return new FunctionCall(
                call.name(),
                call.arguments(),
                new CallOptions(
                        options.isStar(),
                        options.isDistinct(),
                        options.argumentNames(),
                        options.orderBy(),
                        options.isWithinGroup(),
                        options.ignoresNulls(),
                        filter,
                        null),
                call.position());
    }

    private static FunctionCall getAggregateCall(SelectItem item) {
        if (item.expression() instanceof FunctionCall call
                && call.options().window() == null
                && FunctionRegistry.findKind(call.name())
                        .filter(kind -> kind == FunctionKind.AGGREGATE || kind == FunctionKind.ORDERED_SET_AGGREGATE)
                        .isPresent()) {
            return call;
        }
        throw Errors.createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                item.expression().position(),
                "each expression of PIVOT must be a call of an aggregate function");
    }

    private FromItem selectItems(FromItem input, @Nullable SqlExpression where, List<Query.GroupingElement> groupBy) {
        Query.SelectBlock select =
                new Query.SelectBlock(false, List.of(), items, List.of(), where, groupBy, false, null, List.of(), null);
        FromItem from =
                new FromItem(input.plan(), input.namespace().concatenate(new Namespace(List.of(), generatedFields)));
        QueryPlan plan = SelectAnalyzer.analyzeClauses(outerScope, from, select, new Query(select));
        return new FromItem(plan.root(), new Namespace(List.of(), plan.getFields()));
    }

    private SqlExpression combineConditions(List<SqlExpression> conditions) {
        return conditions.size() == 1 ? conditions.getFirst() : new SqlExpression.Logical(true, conditions, position);
    }

    private ColumnReference createReference(String name) {
        return new ColumnReference(List.of(name), position);
    }
}
