# lake-1105: workers of 0.5 imported a column that those of 0.6 left out

**Found by** a model reviewer who read the fix of [lake-717](lake-717-exclusion-of-similar-names.md), before any release had it.

**Symptom.** Not seen. During a rolling upgrade, `IMPORT FILES ... (EXCLUDE_COLUMNS (secret))` would store that column of the table for the files of some workers only.

**Cause.** Each worker applies the exclusion by the rule of its release.

**Fix.** Below feature level 7 the coordinator refuses an import that excludes a column of the table.

**Cost.** Such a statement, whose exclusion 0.5 ignored, fails with 0A000 until the upgrade ends.

**Test.** `RollingRestartTest.upgradesFromAnEarlierRelease`.
