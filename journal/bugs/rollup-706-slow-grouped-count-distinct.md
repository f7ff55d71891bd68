# rollup-706: an automatic rollup made a grouped `count(DISTINCT)` 40 times slower

**Found by** a model tester of rollups.

**Symptom.** From about its seventh execution, a count of 100,000 hashed ids by 80 depots took over 30 s instead of 0.5.

**Cause.** The match bounded the bitmap of one group, not those of all. The proposal ignored the size of states. Every entry was then skipped for its size, each query built the bitmaps itself, and counted as a use.

**Fix.** The match multiplies by the estimated groups. A proposal's bitmaps and sketches must fit the size limit of its entries. Estimates can be wrong, so the advisor also drops a rollup that skips more than half of its files, and refuses its definition for 8 days.

**Test.** `RollupProposalTest.proposesNoStatesThatGrowLikeTheRows`, which failed before the fix, `RollupBuildTest.sparseDistinctValuesGetNoBitmaps`, and `RollupAdvisorTest.dropsARollupThatSkipsMostFilesAndDoesNotCreateItAgain`.

**Cost.** The advisor remembers a refusal only in memory, so after its restart such a rollup can exist again for a minute.
