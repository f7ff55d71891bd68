# load-62: columns of different files whose names share 63 bytes became one

**Found by** a model tester of the operator's tools. `6b86ebf8` has it too.

**Symptom.** `--create` put `…_min` of one file and `…_max` of another into one column.

**Cause.** `TableInference` compared truncated names only within a file.

**Fix.** It remembers the full name of each truncated one, and fails with 42701 for a second. A later load into an existing table still matches the truncated name, which is all that the table stores.

The first fix covered only top-level columns; a second tester merged two fields of a struct in a list. The check now covers fields at any depth and the names of directories (`ForeignTreeTest`).

**Test.** `LoadExactnessTest.refusesToMergeColumnsWhoseTruncatedNamesAreEqual`, which failed first.

**Cost.** Such a tree is refused.
