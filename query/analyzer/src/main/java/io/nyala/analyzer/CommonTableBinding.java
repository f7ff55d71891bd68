package io.nyala.analyzer;

import static io.nyala.analyzer.Errors.createError;

import io.nyala.analyzer.QueryPlan.OutputColumn;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionRegistry;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.CommonTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A WITH query. Each reference gets its own plan, with its own column ids. */
final class CommonTableBinding {
    private final CommonTable definition;
    private final Scope scope;
    private final boolean isRecursive;
    /** The queries of this WITH clause that are being analyzed, innermost last. */
    private final List<CommonTableBinding> activeTables;

    private @Nullable QueryPlan firstPlan;
    private boolean isReferenced;
    private @Nullable RecursiveQueryAnalyzer recursion;

    private CommonTableBinding(
            CommonTable definition, Scope scope, boolean isRecursive, List<CommonTableBinding> activeTables) {
        this.definition = definition;
        this.scope = scope;
        this.isRecursive = isRecursive;
        this.activeTables = activeTables;
    }

    /** Analyzes the WITH clause of query, unreferenced entries too, and returns the scope in which it is visible. */
    static Scope declareTables(Scope outerScope, Query query) {
        if (query.commonTables().isEmpty()) {
            return outerScope;
        }
        Map<String, CommonTableBinding> tables = new LinkedHashMap<>();
        Scope fullScope = outerScope.createChild(tables);
        Scope earlierTablesScope = outerScope;
        List<CommonTableBinding> activeTables = new ArrayList<>();
        for (CommonTable definition : query.commonTables()) {
            CommonTableBinding table = new CommonTableBinding(
                    definition,
                    query.isRecursive() ? fullScope : earlierTablesScope,
                    query.isRecursive(),
                    activeTables);
            if (tables.put(definition.name(), table) != null) {
                throw createError(
                        SqlState.DUPLICATE_ALIAS,
                        definition.position(),
                        "WITH query name \"" + definition.name() + "\" specified more than once");
            }
            earlierTablesScope = earlierTablesScope.createChild(Map.of(definition.name(), table));
        }
        tables.values().forEach(CommonTableBinding::getFirstPlan);
        return fullScope;
    }

    QueryPlan planReference() {
        if (recursion != null) {
            if (activeTables.getLast() != this) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED, "mutual recursion between WITH items is not implemented");
            }
            return renameOutputs(recursion.planSelfReference());
        }
        QueryPlan plan = getFirstPlan();
        if (!isReferenced) {
            isReferenced = true;
            return plan;
        }
        if (PlanExpressions.listExpressions(plan.root()).stream().anyMatch(FunctionRegistry::isVolatile)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "WITH query \"" + definition.name()
                                    + "\" calls a volatile function and is referenced more than once, which is not supported")
                    .withHint("Store its rows with CREATE TABLE AS.");
        }
        return analyzeDefinition();
    }

    private QueryPlan getFirstPlan() {
        if (firstPlan == null) {
            firstPlan = analyzeDefinition();
        }
        return firstPlan;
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
