# answer-1990: a repeated `avg` missed the query cache at random

**Found by** CI, where `QueryCacheTest.largeFilesAreCachedWhole` failed and blocked a landing. Release 0.5 has the defect too.

**Symptom.** A repeated aggregate over 1 to 4 million rows sometimes scanned all files again, or those that an earlier repeat had cached. No result was wrong.
That case failed in 23 of 40 repetitions by itself. It had passed in the full runs before, and why it did so often is not known.

**Cause.** Only a random sample of such statements proposes an automatic rollup. For that, `UseRollups` splits each `avg` into a sum and a count, which took column ids even if the plan stayed as it was.
All later columns then had other ids, and the cache key has the ids. So the query had two keys. The match of a proposal already used a copy of the allocator, but the split did not.

**Wrong guess.** That the scheduler had moved the files away from a loaded worker. A loop on real processes showed loads below 10, equal `EXPLAIN` texts, and misses that alternated between two sets of entries, only above a million rows.

**Fix.** If the rule leaves an aggregate unchanged, it returns all ids that it took, also those for rollups that did not match.

**Tests.** `RollupProposalTest.samplingDoesNotChangeThePlan` failed before. The unchanged case of `QueryCacheTest` then passed 40 of 40 repetitions.

**Cost.** None.
