# rollup-705: an erased row's values stayed in `derived/`

**Found by** a model tester of rollups.

**Symptom.** After `DELETE`, `VACUUM FULL`, the grace period and a restart, a file of a rollup still had the row's address.

**Cause.** A derived file was rewritten only once half of it was obsolete. An automatic rollup also kept every stored entry for 8 days after a start, and a run of an index its removed sources until they were half of it.

**Fix.** The documented steps end with a restart, so that now erases. A file of an earlier process is rewritten as soon as it has one obsolete entry, and is deleted if that fails. An automatic rollup compares its stored entries with the table's files at its start, and the first cleanup of an index shard rewrites every run with a removed source.

Rewriting at each deletion of a data file was rejected, since every compaction would rewrite derived files.

**Test.** `RollupBuildTest.erasedRowLeavesDeclaredAndAutomaticRollups` and `DerivedStoreTest.restartErasesEveryDroppedEntry`. No test reads the hashes in an index's runs.

**Cost.** After a restart, each derived file and each run is rewritten at most once more than before.
