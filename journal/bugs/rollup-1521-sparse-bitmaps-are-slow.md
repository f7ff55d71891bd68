# rollup-1521: a rollup still made `count(DISTINCT)` of sparse values 10 times slower

**Found by** a model tester of derived data, as the remainder of [rollup-706](rollup-706-slow-grouped-count-distinct.md).

**Symptom.** A count of 120,000 hashed ids in 4.1 million rows took 1.1 to 1.4 s with its automatic rollup, and 0.1 s without.

**Cause.** The match bounded the memory of the bitmaps, and not the time of merging them. Each sparse value has a container of its own in every stored group.

**Fix.** A bitmap matches only if the stored groups have at most one container per 32 rows, or 10,000 in all, or the whole column fits 64 containers. The 32 is about the ratio of the times above.
A proposal must match its own query, so none is made either.

**Cost.** An expression has no known range, and counts as sparse. A declared rollup of sparse values is built but not used.

**Test.** `RollupBuildTest.sparseDistinctValuesGetNoBitmaps`, whose new assertion failed before.
