# runtime-31: the charges of a transaction were incomplete, and outlasted its failure

**Found by** a model tester of the fix of [runtime-27](runtime-27-uncommitted-changes-fill-heap.md).

**Symptom.** On a heap of 400 MB, 43,000 `DROP PARTITION`s that match nothing, with values of 8,000 bytes, filled the heap with a charge of 0. So did 10,000 files with such
partition keys, at 2.9 MiB. Writes to wide tables and savepoints were hardly charged either. A transaction that had failed kept its charge until it was rolled back, so other large transactions got 53200 meanwhile.
That last part was a regression of runtime-27.

**Cause.** `ChangeSizes` counted 300 bytes per file, and only the changes that will be committed. The heap of a wide write is in its column sketches and names, not in its bounds. `Transaction.markFailed` kept all changes.

**Fix.**

- A file also counts its partition values and bounds, and a write its column sketches and names. Skipped changes and objects, statements without a change, and savepoints count too.
- An error discards what followed the last savepoint, or everything, as every rollback would.
- Beyond the quota, a transaction with 10,000 savepoints gets no further one. That refusal releases all of its savepoints. Otherwise a driver with automatic savepoints would roll back to the
  previous one, and silently discard a successful statement, as in [commit-19](commit-19-savepoint-discards-inserts.md).

**Tests.** `transactionStateIsChargedUntilItsRollback`, `abortedTransactionHoldsNoQuota` and `savepointBeyondTheQuotaAbortsTheWholeTransaction` of `StatementLimitsTest`. All eight cases failed before the fix;
the last test was then rewritten to reach the quota sooner.

**Original scripts.** Both pass. Each variant of the second ends with the quota's error. Its last sample before that, on a heap of 400 MB with 11 MiB at the start and a quota of 89 MiB:

| Variant | Live heap | Charged |
|---|---|---|
| Partition keys of 8,000 bytes | 100 MiB | 78 MiB |
| 300 text columns | 105 MiB | 79 MiB |
| Savepoints | 48 MiB | 53 MiB |

The skipped changes reached the quota before the first sample. With its default duration, the wide variant ended before the quota, and its `COMMIT` exceeded the limit of 30 MB; the figures are from a longer run.
On the same heap with default settings, a transaction of 20 `INSERT`s with 100,000 files in all was charged 40 MiB, and committed.

**Cost.** A file with one partition column counts about 420 bytes instead of 300, so the quota admits fewer of them. A failed transaction's later files and locks end at its error, not at its rollback.
