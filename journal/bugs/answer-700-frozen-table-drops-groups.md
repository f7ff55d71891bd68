# answer-700: `DISTINCT` and `UNION` lost groups

**Found by** a model tester of the optimizer and the operators.

**Symptom.** For input sizes within about one batch, `DISTINCT`, `UNION` and `count(DISTINCT)` returned too few groups without an error, and `GROUP BY` failed with XX000. It was new in 0.5.

**Cause.** The only instance of an aggregation froze its table at its last batch, and kept it for the final merge. An instance that started later, as for the unmatched rows of an outer join, was merged into it. A frozen table returns group -1 for a new key, which nothing checked.

**Fix.** `Aggregation` partitions the tables if one of several is frozen. `GroupAggregator` now knows that it is frozen, and throws if rows or states are added.
Merging into a new table was the other option; it would hold up to 250,000 groups twice and cannot spill. A frozen table that is merged into a bitmap is only read, and was right.

**Cost.** One more pass over that table's groups, only in this case. Not measured.

**Test.** `FrozenTableTest` searches for the smallest input that freezes the table, and got 29,944 groups for 30,044. A first test tried each multiple of the batch size and passed without the fix, because test tables have batches of random sizes.
`AggregationTest` has its case of `bigint` keys in frozen tables again, which 23f1650b had removed; it passes.

`PostgresOracleTest.matchesWithTinyAggregationTables` runs the random queries with tables that freeze at 31 groups. It found nothing in 2,100 queries on other seeds. Those queries pass with this fix removed, because a later instance with more than one group then partitions the tables.
The test therefore also compares random aggregations in which up to two groups arrive late. 42 of their 124 executions fail without the partitioning, at the check of `GroupAggregator`.
