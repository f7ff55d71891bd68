# answer-12: `min_metadata_version` was ignored under `REPEATABLE READ`

**Found by** a model tester of the core. A client read a row that its own acknowledged `TRUNCATE` had removed.

**Cause.** The statement waited for that version, and then used the transaction's older snapshot.

**Fix.** It fails with 40001 if the snapshot is below the setting.

**Test.** `SnapshotTest.repeatableReadRefusesAMinimumVersionAboveItsSnapshot`, which failed before the fix.

**Cost.** None but that error.

The second case of the original script now stops in its set-up. It needs a write with `sync_mode = off` that another worker has not
seen, and the fix of catalog-18 removed that state.
