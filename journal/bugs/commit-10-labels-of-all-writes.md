# commit-10: TRUNCATE, DROP PARTITION, rebuilds and swaps ignored load_label

**Found by** a model tester of histories. The documented repetition after 40003 truncated a table again, and erased later rows.

**Cause.** Only the statements that add or change rows recorded a label, and under the table's id, which a rebuild or a swap changes.

**Fix.** `WriteLog` records every write statement and derives the labels at the commit.

- A table label, as before, for each table whose rows a statement adds or changes.
- A cluster label, keyed by the label and a digest of the statements, for a transaction without a table label or with a drop or rename.
  Other transactions have none, so that a table can be dropped, created and loaded again under one label.
- A marker, which only `has_load_label` reads, for a table whose rows are removed or that is renamed.

The simpler rule, one transaction per label and table, would have refused jobs that set a label once and then run `TRUNCATE`, `COPY`
and `ALTER` as separate transactions. With the statements in the key, each is applied once. No new kind of change was needed.

**Tests.** `TransactionPairTest.transactionThatIsRepeatedUnderItsLabelChangesNothing` undoes each of 43 transactions, inserts rows and
repeats it; before the fix 30 were applied again. `LoadLabelTest` has the cases of `has_load_label` and of jobs.
`load_label_ignored_by_removals.py` passes.

**Cost.** The same `TRUNCATE` or `DROP` under one label now takes effect once, also if a job meant to run it twice. A repeated rebuild
whose copy has other rows fails with 42710 instead of a notice; it changes nothing. Each write statement other than a load is
tokenized once more.
During a rolling upgrade, a worker of the earlier release ignores these labels, and applies a repeated `TRUNCATE` again.
