# lake-1600: `UPDATE`, `MERGE` and upserts still stored a zero byte of an external table

**Found by** a model tester of the fix of [lake-1464](lake-1464-zero-byte-from-external-table.md).

**Symptom.** As there. Only `INSERT` and `CREATE TABLE AS` were refused.

**Cause.** Up to 250,000 changed rows are spooled on the coordinator, so the plan that writes them scans no external table.

**Fix.** `Modification` validates the assigned values of those rows.

**Cost.** One more pass over that spool. [lake-1604](lake-1604-kept-zero-byte-fails-large-change.md) covers larger changes.

**Test.** `ForeignValuesTest.textWithAZeroByteIsReadButNotStored`, whose `UPDATE` failed before.
