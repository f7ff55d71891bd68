# rollup-703: one build of a many-to-many join stalled all others

**Found by** a model tester of rollups.

**Symptom.** An automatic rollup joined 1.6e11 pairs. No other rollup was built, each `CREATE INDEX` took 60 s, and the workers stayed busy after both tables were dropped.

**Cause.** The one thread that maintains all rollups waited for each build, without a limit or a cancellation. `CREATE INDEX` waited for that thread's metadata version. The proposal ignored the size of the join.

**Fix.** 

- Each build runs on its own thread (`EntryBuild`), and the loop waits for it for one second. A longer one needs one of as many permits as the worker has query threads. Without a free permit it stops, and starts again in turn.
- A build fails after 10 s of processor time plus 10 µs per input row. Its file is recorded as skipped, and `system.rollups` has the reason.
- A build is cancelled when its file, table or definition is gone.
- A wait for indexes ignores the builder of rollups.
- A join is proposed only if its second table has at most 16 rows per key, where unknown statistics count as one key.

A limit alone would still have delayed the other rollups for 50 s per file of 4 million rows. Builds without permits would have had no bound after an upgrade, when all rollups are built at once.

**Test.** `RollupBuildTest.buildOfAHugeJoinEndsAndDelaysNoOtherObject`, whose class, in an earlier form, did not end within four minutes before the fix, and `RollupProposalTest.proposesNoJoinThatMultipliesRows`, which failed.

The original script no longer gets its automatic rollup, so only the test, which declares one, reaches the limit.

**Cost.** Up to a second of work is repeated for a long build that finds no permit. Automatic rollups still share one budget, so a build that reaches its limit postpones the others until that is repaid.
