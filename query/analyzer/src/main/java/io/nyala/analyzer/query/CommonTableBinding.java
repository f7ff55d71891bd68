package io.nyala.analyzer.query;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.scope.CommonTableSource;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.QueryPlan.OutputColumn;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression.Column;
import io.nyala.parser.ast.Query.CommonTable;
import io.nyala.plan.PlanNode.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A WITH query. It is analyzed once, and each reference is a Project with new column ids over that one plan object. The
 * optimizer decides whether the references share its evaluation.
 */
public final class CommonTableBinding implements CommonTableSource {
    private final CommonTable definition;
    private final Scope scope;
    private final boolean isRecursive;
    /** The queries of this WITH clause that are being analyzed, innermost last. */
    private final List<CommonTableBinding> activeTables;

    private @Nullable QueryPlan sharedPlan;
    private int relationCount;
    private @Nullable RecursiveQueryAnalyzer recursion;

    private CommonTableBinding(
            CommonTable definition, Scope scope, boolean isRecursive, List<CommonTableBinding> activeTables) {
        this.definition = definition;
        this.scope = scope;
        this.isRecursive = isRecursive;
        this.activeTables = activeTables;
    }

    /** Analyzes a WITH clause, unreferenced entries too, and returns the scope in which it is visible. */
    public static Scope declareTables(Scope outerScope, List<CommonTable> definitions, boolean isRecursive) {
        if (definitions.isEmpty()) {
            return outerScope;
        }
        Map<String, CommonTableBinding> tables = new LinkedHashMap<>();
        Scope fullScope = outerScope.createChild(tables);
        Scope earlierTablesScope = outerScope;
        List<CommonTableBinding> activeTables = new ArrayList<>();
        for (CommonTable definition : definitions) {
            CommonTableBinding table = new CommonTableBinding(
                    definition, isRecursive ? fullScope : earlierTablesScope, isRecursive, activeTables);
            if (tables.put(definition.name(), table) != null) {
                throw createError(
                        SqlState.DUPLICATE_ALIAS,
                        definition.position(),
                        "WITH query name \"" + definition.name() + "\" specified more than once");
            }
            earlierTablesScope = earlierTablesScope.createChild(Map.of(definition.name(), table));
        }
        tables.values().forEach(CommonTableBinding::getPlan);
        return fullScope;
    }

    @Override
    public QueryPlan planReference() {
        if (recursion != null) {
            if (activeTables.getLast() != this) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED, "mutual recursion between WITH items is not implemented");
            }
            return renameOutputs(recursion.planSelfReference());
        }
        QueryPlan plan = getPlan();
        scope.state().countRelations(relationCount);
        List<OutputColumn> outputs = plan.outputs().stream()
                .map(output -> new OutputColumn(
                        output.name(),
                        scope.allocateColumn(output.name(), output.column().type()),
                        output.origin(),
                        null))
                .toList();
        List<Column> columns = outputs.stream().map(OutputColumn::column).toList();
        return new QueryPlan(new Project(plan.root(), columns, List.copyOf(plan.getColumns())), outputs);
    }

    private QueryPlan getPlan() {
        if (sharedPlan == null) {
            int previousCount = scope.state().getRelationCount();
            sharedPlan = analyzeDefinition();
            relationCount = scope.state().getRelationCount() - previousCount;
            scope.state().countRelations(-relationCount);
        }
        return sharedPlan;
    }

    private QueryPlan analyzeDefinition() {
        if (!isRecursive) {
            return renameOutputs(QueryAnalyzer.analyzeQuery(scope, definition.query()));
        }
        RecursiveQueryAnalyzer analyzer = new RecursiveQueryAnalyzer(scope, definition);
        recursion = analyzer;
        activeTables.add(this);
        QueryPlan plan = analyzer.analyzeDefinition();
        activeTables.removeLast();
        recursion = null;
        return renameOutputs(plan);
    }

    private QueryPlan renameOutputs(QueryPlan plan) {
        List<String> names = definition.columnNames();
        if (names.size() > plan.outputs().size()) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    definition.position(),
                    "WITH query \"" + definition.name() + "\" has "
                            + plan.outputs().size() + " columns available but " + names.size() + " columns specified");
        }
        List<OutputColumn> outputs = new ArrayList<>(plan.outputs());
        for (int index = 0; index < names.size(); index++) {
            outputs.set(
                    index,
                    new OutputColumn(
                            names.get(index),
                            outputs.get(index).column(),
                            outputs.get(index).origin(),
                            null));
        }
        return new QueryPlan(plan.root(), outputs);
    }
}
