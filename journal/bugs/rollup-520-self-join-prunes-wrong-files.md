# A rollup of a self-join gave wrong results

`SELECT c.kind, count(*) FROM t c JOIN t p ON c.parent_id = p.id WHERE p.region = 2 GROUP BY 1` returned 180,000 for each kind instead of 200,000, once an automatic rollup covered it.

**Cause.** The scan of a rollup takes over the conditions on the second table, with their columns. `PartitionPruner` caches by table and conjuncts,
so in a self-join that scan got the files that had been selected for `p`, and lost the conditions that their bounds prove.

**Fix.** `FactPath` declines a join of a table with itself, so no such rollup is proposed, created or used. `JoinRollupTest.refusesSelfJoin` failed before.
