# commit-715: the retry of `nyala load --upsert --label` failed after `ADD COLUMN`

**Found by** a model tester of clients.

**Symptom.** The same file under the same label failed with 42710 instead of being skipped.

**Cause.** The label compares the text and the source of the upsert, which listed all columns of the table.

**Fix.** The upsert names only the key and the columns of the files.

**Test.** `LiveTableOptionTest.labelledUpsertIsRepeatableAfterANewColumn`, which failed before the fix.

**Cost.** The text differs from that of release 0.5. A labelled upsert that the loader of 0.5 has committed fails with 42710 when a later loader repeats it, and changes nothing.
