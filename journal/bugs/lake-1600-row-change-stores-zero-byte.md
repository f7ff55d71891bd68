# lake-1600: `UPDATE`, `MERGE` and upserts still stored a zero byte of an external table

**Found by** a model tester of the fix of [lake-1464](lake-1464-zero-byte-from-external-table.md).

**Symptom.** As there. Only `INSERT` and `CREATE TABLE AS` were refused.

**Cause.** Up to 250,000 changed rows are spooled on the coordinator, so the plan that writes them scans no external table.

**Fix.** `Modification` validates the assigned values of those rows.

**Cost.** One more pass over that spool. The same tester reported as lake-1604 that a larger change which reads an external table validates all rows of the files that it rewrites,
and so fails for a zero byte that 0.5 stored in an unchanged row. That stays: such a value has to be corrected anyway, and the changelog says how.

**Test.** `ForeignValuesTest.textWithAZeroByteIsReadButNotStored`, whose `UPDATE` failed before.
