# answer-14: after a failed `FETCH`, its cursor skipped rows

**Found by** a model tester of clients: 696,896 of 1,000,000 rows arrived after a timeout.

**Cause.** The client discards the rows of a failed statement, but the cursor had advanced and stayed usable.

**Fix.** A failure while rows are sent marks the result, for cursors and for portals. Later reads fail with 55000, as in PostgreSQL.

**Test.** `SnapshotTest.aCursorCannotBeReadAfterAFailedFetch`, which failed before the fix.

**Cost.** None but that error.
