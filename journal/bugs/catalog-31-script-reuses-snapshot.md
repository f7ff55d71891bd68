# catalog-31: the statements of one request all read the first one's snapshot

**Found by** a model tester with a history checker. The fix of [catalog-4](catalog-4-query-sees-lost-commit.md) caused it, and no release had it.

**Symptom.** Under `READ COMMITTED`, a later statement of a script or pipeline missed a commit from seconds before, also a `REVOKE`. An `UPDATE` that had to start again did so on the same snapshot, and then locked its whole table.

**Cause.** Statements that arrive together share a poll of the witnesses. They used to read the worker's current state after it. That state may now hold a commit that is not stable, so they got the poll's own snapshot instead.

**Fix.** A poll is shared only while the worker has no later version. The tester then showed that a worker without a link to the catalog gets no such version, as in `6b86ebf8`. So a statement that runs a query or waits also ends the sharing.

**Test.** `ScriptSnapshotTest`, which failed before the fix, and `SessionVisibilityTest.statementThatHasWaitedEndsTheSharingOfAPoll`.

**Original scripts.** `script_reuses_first_snapshot.py` and `restarted_update_reuses_snapshot.py` exit with 0.

**Cost.** One more poll per request for each query in it, and for each metadata version that arrives between its other statements.
