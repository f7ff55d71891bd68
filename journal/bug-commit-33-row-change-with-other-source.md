# commit-33: a label hides a MERGE or DELETE whose source has changed

**Open.** Found by a model tester of the fix of commit-11. A job refilled a temporary table in autocommit and ran the same `MERGE` under the same
label. The second `MERGE` was skipped with the notice of a repetition. A permanent source table has the same effect.

**Cause.** `DELETE`, `UPDATE` and `MERGE` are compared by their text and parameters, because a true repetition finds other target rows. Of their
sources, only the temporary rows that the same transaction adds are compared.

**Considered, and not attempted.** Tables keep no digest of their rows. File ids and checksums change with compaction and with each reload of the
same rows, so comparing those would refuse true repetitions. A fix needs a digest per table, or one of the source rows that the statement reads.

**Test.** `LoadLabelTest.sameStatementWithOtherSourceRowsIsAnError` is marked as expected to fail.
