# security-10: pruning revealed the values of hidden rows (partly fixed)

**Found by** a model tester of the fixes to security. 21 queries and `nyala_query_cache_bytes` gave a hidden salary exactly.

**Cause.** A reader's comparison pruned files by statistics that include the hidden rows. Whether a file remained shows in the cache,
in the counts of started fragments and of bytes, and in whether a condition of the view fails.

**Fix.** Hiding one more metric would leave the others. Below a view that can hide rows, the reader's conditions now reach a scan only
if they are on partition keys.

**Still open.** Partition keys still prune, since a view of a large table would otherwise scan all of it for every query. Their values in
hidden rows can so be learned. So can those of any other column of the view: a second model tester showed that a join, `IN`
or a scalar subquery still filters the scan, and read the same salary through an error. Key queries, routing by bounds and
runtime filters must stop at the barrier too.

**Tests.** `ViewSecurityTest`, where the fixed case failed before the fix and the open one is marked. `SecurityBarrierTest` had required
that a comparison of an ordinary column reaches the scan, and now requires that it does not.

**Cost.** Such views no longer skip files or pages by the reader's conditions on other columns. Not timed.
