# commit-11: a reused label skipped a different transaction

**Found by** model testers of writes and of clients. A label hid a transaction whose rows had only changed tables, any transaction
before or after a `DELETE` or `UPDATE`, `30 days` for `1 mon`, and `31` for `4294967296` in `numeric(30,2)`. After a widening the same rows
failed with 42710.

**Cause.** The digest was the sum of the hashes of all added rows, or unknown after a rewrite. Those hashes came from the statistics:
equal for values that compare as equal, 32 bits for some types, and dependent on the physical type.

**Fix.** The digest covers each table's rows separately, whether they overwrite, and the tokens and parameters of all other write
statements. `DELETE`, `UPDATE` and `MERGE` count by their text, together with the rows that the transaction puts into temporary tables.
`ValueHashes` hashes numbers, `bytea`, intervals and nested values exactly, and alike before and after a widening. A write returns the
old sum too. If a stored label has that sum, an earlier release wrote it, and the worker compares as that release did.

The sources of a row change were still not compared; see [commit-33](commit-33-row-change-with-other-source.md).

**Tests.** `LoadLabelTest`; all cases of other transactions and other values, and six of eight widenings, failed before the fix. `ReleasedDataTest` repeats a load that
each earlier release labelled. `small_write_path_defects.py` passes.

**Cost.** A write hashes values of those types twice; not timed. Until feature level 3, table labels keep the old digest and its gaps. A
model tester of operations found that a worker of the earlier release otherwise refused a repetition with 42710, and advised a new label
(`WriteLogTest`).

**A `MERGE` across the upgrade.** One that only inserted under 6b86ebf8 has stored the digest of those rows, so its repetition after the upgrade failed with 42710. A model
tester of writes found that. Accepting any row change under an earlier label would be this bug again. Under such a label, a `MERGE` now also writes the rows that it would
insert into an empty table, and is a repetition if they have the stored digest. Those files are never committed. A transaction that changes nothing is a repetition too.
`ReleasedDataTest.labelOfAMergeThatOnlyInsertedRowsSkipsOnlyItsRepetition` failed before, and the tester's script passes. If the first execution skipped some source rows, and the repetition
would change rows, nothing that 6b86ebf8 stored tells it from another `MERGE`. It fails with 42710, and changes nothing.
