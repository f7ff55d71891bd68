package io.nyala.analyzer;

import io.nyala.function.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.TableMetadata;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.DataType;
import java.util.List;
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
        return runAnalysis(scope -> QueryAnalyzer.analyzeQuery(scope, query));
    }

    /**
     * Returns one result column for each column of table, in its order and with exactly its type. Columns that
     * columnNames omits are NULL. The caller checks the INSERT privilege, and the write checks NOT NULL. If source is a
     * VALUES list of constants, the root is a Values node whose outputs are the result columns.
     */
    public AnalyzedQuery analyzeInsertSource(TableMetadata table, List<String> columnNames, Query source) {
        return runAnalysis(scope -> new InsertAnalyzer(scope, table, columnNames).analyzeSource(source));
    }

    /** Evaluates an expression without columns or subqueries, with an assignment cast to type. */
    public Literal evaluateConstant(SqlExpression expression, DataType type) {
        Expression value = ExpressionBinder.bindAsType(createScope(false), expression, type, "the statement");
        return new Literal(ConstantFolder.evaluateConstant(value, context.evaluationContext()), type);
    }

    /** Returns the parameter types after an analysis. A type that nothing determined is text. */
    public List<DataType> getParameterTypes() {
        return parameters.getTypes();
    }

    public static DataType resolveType(TypeName typeName) {
        return TypeResolver.resolveExactType(typeName);
    }

    /** Runs analysis a second time if the first learned something that its earlier parts depend on. */
    private AnalyzedQuery runAnalysis(Function<Scope, QueryPlan> analysis) {
        Scope scope = createScope(false);
        QueryPlan plan = analysis.apply(scope);
        if (parameters.hasUntypedOutput() || scope.state().needsRowMarkers()) {
            parameters.fixTypes();
            scope = createScope(scope.state().needsRowMarkers());
            plan = analysis.apply(scope);
        }
        return scope.state().createResult(plan);
    }

    private Scope createScope(boolean hasRowMarkers) {
        return Scope.createRoot(new StatementState(context, parameters, hasRowMarkers), List.of());
    }
}
