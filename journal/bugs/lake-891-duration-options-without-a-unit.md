# lake-891: `refresh_interval = '60'` was refused

**Found by** the test of retention periods, after the fix of [lake-728](lake-728-numbers-without-units.md) and before any release had it.

**Symptom.** Both options failed with the loader's error for a number without a unit.

**Cause.** They share `ExactText` with the loader.

**Fix.** `ExactText.parseDuration` reads a plain number as seconds for them.

**Test.** `ForeignValuesTest.refreshIntervalWithoutAUnitIsInSeconds` and `StreamingAppendTest.retentionDropsOnlyExpiredPartitions`.
