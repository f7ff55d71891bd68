package io.nyala.analyzer.query;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.SqlState;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.Alias;
import io.nyala.parser.ast.TableReference.DerivedTable;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.parser.ast.TableReference.JoinType;
import io.nyala.parser.ast.TableReference.JoinedTable;
import io.nyala.parser.ast.TableReference.NamedRelation;
import io.nyala.parser.ast.TableReference.SampledRelation;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Analyzes the items of FROM. */
public final class FromAnalyzer {
    private FromAnalyzer() {}

    public static FromItem analyzeFrom(Scope outerScope, List<TableReference> references) {
        if (references.isEmpty()) {
            return new FromItem(QueryPlan.createSingleRow(), Namespace.EMPTY);
        }
        FromItem result = analyzeReference(outerScope, Namespace.EMPTY, references.getFirst());
        for (TableReference reference : references.subList(1, references.size())) {
            JoinedTable crossJoin = new JoinedTable(
                    JoinType.INNER, references.getFirst(), reference, null, List.of(), false, false, null, 0);
            result = JoinAnalyzer.analyzeJoin(outerScope, Namespace.EMPTY, result, crossJoin);
        }
        return result;
    }

    /** @param lateralNames the earlier items of the FROM clause, which only LATERAL subqueries and functions see */
    static FromItem analyzeReference(Scope outerScope, Namespace lateralNames, TableReference reference) {
        outerScope.state().countRelations(1);
        return switch (reference) {
            case NamedRelation relation -> {
                FromItem item = Errors.runAtPosition(
                        relation.name().position(), () -> RelationResolver.resolveRelation(outerScope, relation));
                yield applyAlias(outerScope, item, relation.alias());
            }
            case SampledRelation sample ->
                sampleRows(
                        outerScope, analyzeReference(outerScope, lateralNames, sample.relation()), sample.percentage());
            case DerivedTable table -> {
                Scope scope = table.isLateral() ? outerScope.createChild(lateralNames, Clause.FROM) : outerScope;
                QueryPlan plan = QueryAnalyzer.analyzeQuery(scope, table.query());
                yield applyAlias(
                        outerScope,
                        new FromItem(plan.root(), new Namespace(List.of(), plan.getFields())),
                        table.alias());
            }
            case FunctionTable table ->
                FunctionTableAnalyzer.analyzeFunctions(outerScope.createChild(lateralNames, Clause.FROM), table);
            case TableReference.Pivot pivot ->
                applyAlias(
                        outerScope,
                        new PivotAnalyzer(
                                        outerScope,
                                        analyzeReference(outerScope, lateralNames, pivot.source()),
                                        pivot.position())
                                .analyzePivot(pivot),
                        pivot.alias());
            case TableReference.Unpivot unpivot ->
                applyAlias(
                        outerScope,
                        new PivotAnalyzer(
                                        outerScope,
                                        analyzeReference(outerScope, lateralNames, unpivot.source()),
                                        unpivot.position())
                                .analyzeUnpivot(unpivot),
                        unpivot.alias());
            case JoinedTable join -> {
                FromItem left = analyzeReference(outerScope, lateralNames, join.left());
                yield applyAlias(
                        outerScope, JoinAnalyzer.analyzeJoin(outerScope, lateralNames, left, join), join.alias());
            }
        };
    }

    private static FromItem sampleRows(Scope outerScope, FromItem item, SqlExpression percentage) {
        Scope scope = outerScope.createChild(Namespace.EMPTY, Clause.CONSTANT);
        Expression value = ExpressionBinder.bindAsType(scope, percentage, DataType.DOUBLE, "TABLESAMPLE");
        Object constant = scope.evaluateConstant(value, percentage.position(), "the sample percentage");
        if (constant == null && !scope.hasValue(value)) {
            // The plan will not run, but must show that it takes a sample.
            constant = 100.0;
        }
        if (!(constant instanceof Double percent && percent >= 0 && percent <= 100)) {
            throw createError(
                    SqlState.INVALID_TABLESAMPLE_ARGUMENT,
                    percentage.position(),
                    "sample percentage must be between 0 and 100");
        }
        Expression isChosen = new Comparison(
                ComparisonOperator.LESS,
                FunctionRegistry.resolveCall("random", List.of()),
                new Literal(percent / 100, DataType.DOUBLE));
        return new FromItem(new Filter(item.plan(), isChosen), item.namespace());
    }

    static FromItem applyAlias(Scope scope, FromItem item, @Nullable Alias alias) {
        if (alias == null) {
            return item;
        }
        List<Field> fields = new ArrayList<>(item.namespace().fields());
        List<String> names = alias.columnNames();
        if (names.size() > fields.size()) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    alias.position(),
                    "table \"" + alias.name() + "\" has " + fields.size() + " columns available but " + names.size()
                            + " columns specified");
        }
        for (int index = 0; index < names.size(); index++) {
            Field field = fields.get(index);
            fields.set(
                    index,
                    new Field(
                            names.get(index),
                            scope.recordDependency(field),
                            field.origin(),
                            false,
                            field.isComputed()));
        }
        // Column aliases do not change the row type of a table or view.
        List<Namespace.NamedItem> items = item.namespace().items();
        boolean isRelation = items.size() == 1
                && items.getFirst().schemaName() != null
                && items.getFirst().fields().equals(item.namespace().fields());
        return new FromItem(
                item.plan(),
                Namespace.ofItem(
                        alias.name(),
                        null,
                        fields,
                        isRelation ? items.getFirst().rowFields() : Namespace.removeHidden(fields)));
    }
}
