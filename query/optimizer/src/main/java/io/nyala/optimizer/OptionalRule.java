package io.nyala.optimizer;

/** The rewrites that change only the speed of a query. Tests and benchmarks disable them to compare results. */
public enum OptionalRule {
    SPLIT_NUMERIC_SCALES,
    SIMPLIFY_EXPRESSIONS,
    PUSH_PREDICATES,
    INFER_PREDICATES,
    SIMPLIFY_SUBQUERIES,
    REMOVE_REDUNDANT_OPERATORS,
    REMOVE_REDUNDANT_KEYS,
    SHARE_SUBPLANS,
    REORDER_JOINS,
    CASCADE_GROUPING_SETS,
    AGGREGATE_EAGERLY,
    AGGREGATE_BEFORE_EXPAND,
    CHOOSE_BUILD_SIDES,
    DEDUPLICATE_BUILD_SIDES,
    REDUCE_PROBE_SIDES,
    REDUCE_ASOF_INPUTS,
    QUERY_BUILD_KEYS,
    QUERY_TOP_KEYS,
    FACTOR_SUMS,
    SPLIT_DISTINCT_AGGREGATES,
    SEPARATE_DISTINCT_AGGREGATES,
    PUSH_LIMITS,
    FILTER_RANKS_EARLY,
    PRUNE_PARTITIONS,
    PRUNE_FILES,
    ALIGN_PARTITIONING,
    REPLICATE_SCANS,
    BROADCAST_JOINS,
    ROUTE_BY_BOUNDS,
    GROUP_BY_BOUNDS,
    GATHER_SMALL_INPUTS,
    DISTRIBUTE_SORTS,
    /** If disabled, the rules that depend on estimates apply wherever they are valid, so small test data reaches them. */
    CHECK_BENEFITS
}
