# commit-716: a labelled retry under another search path erased a later row (three other cases are open)

**Found by** a model tester of earlier leads. It reported four cases.

**Symptom.** `DROP TABLE IF EXISTS scratch; TRUNCATE shared` was retried under its label with a longer `search_path`, in which `scratch` existed. It erased a row that had been acknowledged in between.

**Cause.** One label may cover a script that runs on several schemas, so a transaction with other targets is no repetition. All of its statements ran.

**Fix.** `RemovalMarkers` records, per label and script, each table that the script has created, truncated, or dropped partitions or a column from. An execution that is no repetition fails with 42710 if it would erase rows of such a table.
A shared table that is still empty may be truncated again, so a job that runs on several schemas fails only where it would lose rows. Labels of earlier releases have no such markers.

**The three other cases have no fix.** In each, a statement is skipped with a notice although its client meant it as a new one.

| Case | The true repetition that sends the same bytes to the same state |
|---|---|
| `INSERT INTO archive SELECT * FROM queue; DELETE FROM queue` twice, with a new row in `queue` between them | The first execution's acknowledgement is lost, another client adds that row, and the job retries. Applying it would break "at most once", and refusing it would fail every retry beside a producer |
| `TRUNCATE`, `INSERT` and `TRUNCATE`, as three transactions under one label | A job of `TRUNCATE` and `INSERT` is run again from its start. Its `TRUNCATE` must be skipped, and must succeed, so that the job can go on |
| The same, where the first `TRUNCATE` is of release 0.4 and the table was created anew before the `INSERT` | Under 0.4, a job ran `INSERT` and then `TRUNCATE` under one label. It left the cluster's label and the table's, and no record of which table it had truncated. The retry of that `TRUNCATE` finds the same two labels |

Only the client knows which it means, and a new label is how it says so.

**Test.** `LabelRepetitionTest.retryUnderAnotherSearchPathErasesNoLaterRow`, with six scripts. All fail without the fix.
`newTransactionUnderAUsedLabelIsAppliedOrRefused` shows the first two open cases, and is expected to fail. It cannot pass while the true repetitions in the table are skipped. The third case needs release 0.4, and has no test.

**Cost.** One marker per label and table. A job that truncates a shared table with rows once per schema needs a label per schema.

## Second fix: a repetition that cannot be a retry

The first two cases above were called unfixable, because a true repetition sends the same bytes. It does not on the same connection: a client that has the acknowledgement has no reason to retry.
`AcknowledgedLabels` keeps the labels that a session has acknowledged since its last `SET` or `RESET` of `load_label`. If the catalog skips a commit with one of them, the session fails it with 42710.

| A job of `TRUNCATE` and a load starts again on its connection, after the load has failed | Result |
|---|---|
| Always refuse the `TRUNCATE` | Breaks a documented procedure |
| Forget the acknowledged labels after any error | A queue job whose second run fails once, as with 40001, is then skipped at its retry |
| **Forget them only if the failed transaction has a labelled statement that no acknowledged one had** | Chosen. A failure before that statement is recorded, as in planning, still gives 42710, whose hint names the remedy |

**What remains.** A new transaction on another connection, or after another `SET`, is still skipped. That is how a retry looks.

**Tests.** `LabelRepetitionTest.repetitionOfAnAcknowledgedTransactionNeedsAnotherSet` and `jobRestartsAfterTheFailureOfALaterStep` failed before. Over 50 older cases had imitated a retry on one connection under one `SET`.
They now set the label again before each transaction (`renewLabel`), also where they expect 42710, so that the new refusal cannot stand in for the one that they test.
