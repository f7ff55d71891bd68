package io.nyala.analyzer;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.TableMetadata;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.DataType;
import java.util.List;

/** Resolves names and types, and checks privileges. One instance serves one statement, on one thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class Analyzer {
    private final AnalysisContext context;

    public Analyzer(AnalysisContext context) {
        this.context = context;
    }

    /** Checks the SELECT privilege on every relation. No result column has the type UNKNOWN. */
    public AnalyzedQuery analyzeQuery(Query query) {
        throw new UnsupportedOperationException(context.userName());
    }

    /**
     * Returns one result column for each column of table, in its order and with exactly its type. Columns that
     * columnNames omits are NULL. The caller checks the INSERT privilege, and the write checks NOT NULL. If source is a
     * plain VALUES list, the root is a Values node whose outputs are the result columns.
     */
    public AnalyzedQuery analyzeInsertSource(TableMetadata table, List<String> columnNames, Query source) {
        throw new UnsupportedOperationException();
    }

    /** Evaluates an expression without columns or subqueries, with an assignment cast to type. */
    public Literal evaluateConstant(SqlExpression expression, DataType type) {
        throw new UnsupportedOperationException();
    }

    /** Returns the parameter types after an analysis. A type that nothing determined is text. */
    public List<DataType> getParameterTypes() {
        throw new UnsupportedOperationException();
    }

    public static DataType resolveType(TypeName typeName) {
        throw new UnsupportedOperationException();
    }
}
