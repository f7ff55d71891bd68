package io.nyala.analyzer.scope;

/** A WITH query as the Scope that declares it sees it. */
public interface CommonTableSource {
    /** Returns the plan of one reference to the query, with new column ids. */
    QueryPlan planReference();
}
