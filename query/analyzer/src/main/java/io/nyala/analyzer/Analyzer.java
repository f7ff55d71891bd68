package io.nyala.analyzer;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.expression.AsOfBinder;
import io.nyala.analyzer.expression.CatalogVectors;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.expression.SqlFunctionBinder;
import io.nyala.analyzer.query.GainedRowFields;
import io.nyala.analyzer.query.QueryAnalyzer;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.analyzer.scope.ParameterTypes;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.StatementState;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.TypeName;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Resolves names and types, and checks privileges. One instance serves one statement, on one thread. */
public final class Analyzer {
    private final AnalysisContext context;
    private final ParameterTypes parameters;

    public Analyzer(AnalysisContext context) {
        this.context = context;
        this.parameters = new ParameterTypes(context.parameters());
    }

    /** Checks the SELECT privilege on every relation. No result column has the type UNKNOWN. */
    public AnalyzedQuery analyzeQuery(Query query) {
        return runAnalysis(createLiteralBinder(), scope -> QueryAnalyzer.analyzeQuery(scope, query));
    }

    /** Like analyzeQuery, for the rows of a new table, which stores int2vector and oidvector as text. */
    public AnalyzedQuery analyzeTableSource(Query query) {
        return runAnalysis(
                createLiteralBinder(),
                scope -> CatalogVectors.formatOutputs(scope, QueryAnalyzer.analyzeQuery(scope, query)));
    }

    /** The query of a view, and what to store with its text. */
    public record AnalyzedView(AnalyzedQuery query, ViewBindings bindings, List<ViewColumnType> types) {}

    /** @param rowRelationIds the relations whose whole rows are within type */
    public record ViewColumnType(DataType type, List<Integer> rowRelationIds) {}

    /** Like analyzeQuery, and records the meaning of the names and literals of query. */
    public AnalyzedView analyzeView(Query query) {
        Map<ViewBindings.TypedText, Object> literalValues = new LinkedHashMap<>();
        Set<Integer> namedIds = new HashSet<>();
        Map<String, List<Integer>> functionIds = new LinkedHashMap<>();
        List<ViewColumnType> types = new ArrayList<>();
        AnalyzedQuery analyzed =
                runAnalysis(LiteralBinder.createRecording(context.evaluationContext(), literalValues), scope -> {
                    scope.state().skipChecksOfViewOwners();
                    QueryPlan plan = QueryAnalyzer.analyzeQuery(scope, query);
                    namedIds.addAll(scope.state().addRowFieldDependencies());
                    functionIds.putAll(scope.state().getFunctionExpansions().getCalledIdsByName());
                    types.addAll(listColumnTypes(scope.state(), plan));
                    return plan;
                });
        if (analyzed.tableIds().stream().anyMatch(ScanTableIds::isHistorical)) {
            throw AsOfBinder.createUnsupportedError("in a view");
        }
        return new AnalyzedView(
                analyzed,
                ViewBindings.create(
                        context.snapshot(), analyzed.dependencies(), namedIds::contains, literalValues, functionIds),
                types);
    }

    /** Checks the body of function, and returns it with the functions that the body calls and the values of its literals. */
    public SqlFunction analyzeFunction(SqlFunction function) {
        Scope scope = createScope(false, LiteralBinder.NONE).withClause(Clause.FUNCTION_BODY);
        Map<ViewBindings.TypedText, Object> literalValues = new LinkedHashMap<>();
        SqlFunctionBinder.bindDefinition(
                scope,
                function,
                function.bodyForm() == SqlFunction.BodyForm.RETURN
                        ? LiteralBinder.createRecording(context.evaluationContext(), literalValues)
                        : LiteralBinder.NONE);
        return function.withBody(
                function.bodyText(), scope.state().getFunctionExpansions().getCalledIdsByName(), literalValues);
    }

    /** Returns the types that the query of view has on this snapshot, whatever the view stores. Checks no privilege. */
    public List<ViewColumnType> deriveViewTypes(ViewMetadata view) {
        ViewExpansion expansion = GainedRowFields.createExpansion(view, context, List.of());
        StatementState state = StatementState.createForPrinting(context, null, QueryAnalyzer::analyzeQuery);
        return listColumnTypes(
                state,
                QueryAnalyzer.analyzeQuery(
                        Scope.createRoot(state, List.of(expansion)), SqlParser.parseQuery(expansion.getQueryText())));
    }

    /** Like analyzeQuery for the query of view. The result has exactly the types of the view's columns. */
    public AnalyzedQuery analyzeStoredQuery(ViewMetadata view) {
        ViewExpansion expansion = GainedRowFields.createExpansion(view, context, List.of());
        return runAnalysis(LiteralBinder.NONE, scope -> {
            Scope viewScope = Scope.createRoot(scope.state(), List.of(expansion));
            PlanNode root = expansion
                    .getLiteralBinder()
                    .bindPlan(QueryAnalyzer.coerceOutputs(
                            viewScope,
                            QueryAnalyzer.analyzeQuery(viewScope, SqlParser.parseQuery(expansion.getQueryText())),
                            view.getColumns().stream()
                                    .map(column -> column.type())
                                    .toList()));
            return QueryPlan.ofColumns(root, root.getOutputColumns());
        });
    }

    /** Returns the plan of view over all rows of its tables. Checks no privilege and applies no policy. */
    public PlanNode planUncheckedView(ViewMetadata view) {
        ViewExpansion expansion = GainedRowFields.createExpansion(view, context, List.of());
        StatementState state = StatementState.createForPrinting(context, null, QueryAnalyzer::analyzeQuery);
        return expansion
                .getLiteralBinder()
                .bindPlan(QueryAnalyzer.analyzeQuery(
                                Scope.createRoot(state, List.of(expansion)),
                                SqlParser.parseQuery(expansion.getQueryText()))
                        .root());
    }

    private static List<ViewColumnType> listColumnTypes(StatementState state, QueryPlan plan) {
        return plan.getColumns().stream()
                .map(column -> new ViewColumnType(
                        column.type().isCatalogVector()
                                ? DataType.ofArray(column.type().getElementType())
                                : column.type(),
                        state.getRelationRows().listRelationIds(column.type())))
                .toList();
    }

    /**
     * Returns one result column for each column of table, in its order and with exactly its type. Columns that
     * insert omits are NULL. Applies the INSERT privileges and policies; the write checks NOT NULL. If the source is a
     * VALUES list of constants and no policy applies, the root is a Values node whose outputs are the result columns.
     */
    public AnalyzedQuery analyzeInsertSource(TableMetadata table, Statement.Insert insert) {
        return runAnalysis(createLiteralBinder(), scope -> new InsertAnalyzer(scope, table, insert).analyzeSource());
    }

    /** Applies the privileges and policies of each action, and those of SELECT if the statement reads a column of table. */
    public ChangedRows analyzeModification(TableMetadata table, Statement.ModifyRows statement) {
        return runUntilStable(
                createLiteralBinder(), scope -> new ModificationAnalyzer(scope, table, statement).analyzeChanges());
    }

    /** Evaluates an expression without columns or subqueries, with an assignment cast to type. */
    public Literal evaluateConstant(SqlExpression expression, DataType type) {
        Scope scope = createScope(false, LiteralBinder.NONE);
        Expression value = ExpressionBinder.bindAsType(scope, expression, type, "the statement");
        return new Literal(scope.evaluateOnce(value, expression.position()), type);
    }

    /** Returns the parameter types after an analysis. A type that nothing determined is text. */
    public List<DataType> getParameterTypes() {
        return parameters.getTypes();
    }

    public static DataType resolveType(TypeName typeName) {
        return TypeResolver.resolveExactType(typeName);
    }

    private AnalyzedQuery runAnalysis(LiteralBinder literalBinder, Function<Scope, QueryPlan> analysis) {
        return runUntilStable(literalBinder, scope -> scope.state().createResult(analysis.apply(scope)));
    }

    /** Runs analysis a second time if the first learned something that its earlier parts depend on. */
    private <T> T runUntilStable(LiteralBinder literalBinder, Function<Scope, T> analysis) {
        Scope scope = createScope(false, literalBinder);
        T result = analysis.apply(scope);
        if (parameters.hasUntypedOutput() || scope.state().needsRowMarkers()) {
            parameters.fixTypes();
            return analysis.apply(createScope(scope.state().needsRowMarkers(), literalBinder));
        }
        return result;
    }

    private LiteralBinder createLiteralBinder() {
        EvaluationContext preparationContext = context.preparationContext();
        return preparationContext == null
                ? LiteralBinder.NONE
                : LiteralBinder.createForPreparedStatement(preparationContext);
    }

    private Scope createScope(boolean hasRowMarkers, LiteralBinder literalBinder) {
        return Scope.createRoot(
                new StatementState(context, parameters, hasRowMarkers, literalBinder, QueryAnalyzer::analyzeQuery),
                List.of());
    }
}
