# lake-1604: a large `DELETE` or `UPDATE` failed for a zero byte in a row that it kept

**Found by** a model tester of the fix of [lake-1464](lake-1464-zero-byte-from-external-table.md), which caused it. No release has it.

**Symptom.** A change of more than 250,000 rows that read an external table failed with 22021, if a rewritten file had a zero byte that 0.5 had stored.

**Cause.** The changed rows of such a statement are not spooled, so the plan of its write scans the external table. That write validates all its text, including the values that it only copies.

**Fix.** After that error, `Modification` spools the changed rows, validates their assigned values, and repeats the write from the spool, as for a small change. A statement without that error runs the same plans as before.

**Cost.** Not measured. A statement with that error passes its changed rows through the coordinator, within the limit of a result's size (16 GiB at most). So does one that assigns invalid text, before it fails.

**Test.** `UnvalidatedValuesTest.storedZeroByteFailsNoChangeThatKeepsIt`, whose four cases failed before. It writes its zero byte into an imported replica, in a way that keeps the checksum, since [no statement stores one](lake-1822-zero-byte-in-a-setting.md).
