# lake-1760: `MERGE` and upserts failed for a zero byte in a value that they kept or deleted

**Found by** a model tester of the fixes of [lake-1600](lake-1600-row-change-stores-zero-byte.md) and [lake-1604](lake-1604-kept-zero-byte-fails-large-change.md), which caused it. No release has it.

**Symptom.** A statement that read a valid external table failed with 22021, if a matched row had a zero byte that 0.5 had stored, and another action assigned that column.

**Cause.** The spool of changed rows has the stored value wherever a row's action assigns none, and all of it was validated.

**Fix.** After that error, `Modification` joins the spool with the stored rows, and validates only the values that differ. That also covers `SET note = coalesce(t.note, e.note)`.

**Cost.** Not measured. One more query over the changed files for a statement with that error, also if it then fails.

**Test.** `UnvalidatedValuesTest.mergeValidatesOnlyTheValuesThatItChanges`, whose two cases failed before.
