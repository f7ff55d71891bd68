# commit-704: a labelled import that found nothing turned off the key check

**Found by** a model tester of live tables.

**Symptom.** A job imported new files into two tables under one label. Its second run found files only for the second table. It reported 0 rows, and committed duplicate keys.

**Cause.** A repetition finds its own keys, so the check is skipped if the transaction's label is used. The empty import's label made it look like one, but the commit omits that label.

**Fix.** An empty import no longer makes a transaction a repetition. A transaction also records that it has skipped a check, and then is sent only if the catalog will skip it; otherwise it fails with 55000.
That closed a second path, which a model developer derived from the code: rows of a new table were written while the session had a used `producer_sequence`, and committed under the next.

**Test.** `LabelRepetitionTest`: `importThatFindsNothingDoesNotDisableTheKeyCheck` and `transactionThatSkippedAKeyCheckIsNotApplied`. Both failed before the fix.

**Cost.** None. Duplicates that were stored stay until they are deleted.
