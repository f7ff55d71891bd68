# lake-952: an Iceberg column that returned stayed omitted

**Found by** a model tester of regressions, before any release had it.

**Symptom.** With any `exclude_columns`, a column that one refresh had lacked did not come back after `SET LOCATION` to an earlier version.

**Cause.** Every earlier field id without a column counted as excluded, also that of a dropped field.

**Fix.** The refresh state lists the excluded fields, with the column id 0.

**Test.** `IcebergEntriesTest.columnThatReturnsIsShownBesideAnExcludedOne`.
