package io.nyala.optimizer;

/** The rewrites that change only the speed of a query. Tests and benchmarks disable them to compare results. */
public enum OptionalRule {
    SIMPLIFY_EXPRESSIONS,
    PUSH_PREDICATES,
    INFER_PREDICATES,
    SIMPLIFY_SUBQUERIES,
    REMOVE_REDUNDANT_OPERATORS,
    SHARE_SUBPLANS,
    INLINE_SUBPLANS,
    REORDER_JOINS,
    AGGREGATE_EAGERLY,
    AGGREGATE_BEFORE_EXPAND,
    CHOOSE_BUILD_SIDES,
    REDUCE_PROBE_SIDES,
    SPLIT_DISTINCT_AGGREGATES,
    PUSH_LIMITS,
    PRUNE_PARTITIONS,
    REPLICATE_SCANS,
    BROADCAST_JOINS,
    GATHER_SMALL_INPUTS
}
