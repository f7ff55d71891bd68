# load-62: columns of different files whose names share 63 bytes became one

**Found by** a model tester of the operator's tools. `6b86ebf8` has it too.

**Symptom.** `--create` put `…_min` of one file and `…_max` of another into one column.

**Cause.** `TableInference` compared truncated names only within a file.

**Fix.** It remembers the full name of each truncated one, and fails with 42701 for a second. A later load into an existing table still matches the truncated name, which is all that the table stores.

**Test.** `LoadExactnessTest.refusesToMergeColumnsWhoseTruncatedNamesAreEqual`, which failed first.

**Cost.** Such a tree is refused.
