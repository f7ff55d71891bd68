# rollup-709: an automatic rollup failed the repetition of a labeled job

**Found by** a model tester of rollups.

**Symptom.** `DROP TABLE IF EXISTS t; CREATE TABLE t AS ...` under a label failed with 42710 at its repetition, once readers had caused an automatic rollup.

**Cause.** The comparison of the table with its first version included all its objects.

**Fix.** It omits automatic rollups.

**Test.** `RollupBuildTest.automaticRollupDoesNotFailALabeledRepetition`.

**Cost.** None.
