package io.nyala.analyzer.scope;

import io.nyala.parser.ast.Query;

/** Analyzes a query inside an expression. Names that the query does not declare are resolved in outerScope. */
public interface SubqueryAnalyzer {
    QueryPlan analyzeQuery(Scope outerScope, Query query);
}
