package io.nyala.plan;

/** The tags that precede encoded nodes and expressions. */
final class WireTags {
    /** Part of the maxRank of a RankFilter. An earlier release sees a rank so high that it keeps every row, which is valid. */
    static final int DENSE_RANK_FLAG = 1 << 30;

    private WireTags() {}

    enum NodeTag {
        TABLE_SCAN,
        VALUES,
        FILTER,
        PROJECT,
        UNNEST,
        AGGREGATE,
        EXPAND,
        JOIN,
        WINDOW,
        RANK_FILTER,
        SORT,
        TOP_N,
        LIMIT,
        UNION_ALL,
        RECURSIVE_UNION,
        WORK_TABLE_SCAN,
        TABLE_WRITE,
        REMOTE_SOURCE,
        SHARED_SCAN,
        MERGING_REMOTE_SOURCE,
        TOP_GROUP_FILTER,
        GROUP_BOUNDS,
        CANDIDATE_BUCKETS,
        ROLLUP_SCAN
    }

    enum ExpressionTag {
        COLUMN,
        LITERAL,
        CALL,
        CAST,
        COALESCE,
        CASE,
        COMPARISON,
        AND,
        OR,
        NOT,
        IS_NULL,
        IN_LIST
    }
}
