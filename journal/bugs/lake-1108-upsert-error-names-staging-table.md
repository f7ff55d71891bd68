# lake-1108: an error of `nyala load --upsert` named its staging table

**Found by** a model tester of clients.

**Symptom.** A NULL in a `NOT NULL` column was reported for `nyala_load_staging`.

**Cause.** The files are copied into that table.

**Fix.** The command puts the target's name into the message.

**Test.** `LoadInputTest.errorOfAnUpsertNamesTheTable`. A script showed the bug; the test was not run without the fix.
