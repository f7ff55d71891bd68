# commit-40: a write missed a commit that had ended with 40003 before it began

**Found by** a model tester with a history checker. With a paused witness it was a regression from the fix of [catalog-4](catalog-4-query-sees-lost-commit.md); with a paused catalog `6b86ebf8` has it too.

**Symptom.** An `INSERT` ended with 40003. The client then sent `DELETE` and `INSERT` while the fault lasted. They were acknowledged when it ended, and the row was there twice. `MERGE`, `UPDATE` and `IF [NOT] EXISTS` missed the commit too.

**Cause.** The deadline of a commit orders only the log. The later write took its snapshot through the fence, which omits a commit until it is stable, and then entered the log behind it.

**Fix.** Before its snapshot, the first write of a transaction passes a `WriteBarrier`. The leader confirms its leadership, and answers once its epoch is confirmed and every commit past its deadline is decided and stable. The snapshot has at least the version of that answer.
The barrier logs nothing, and does not wait for commits whose senders still wait. `COPY`, `CALL` and writes of temporary relations skip it.

The first version also skipped it once a `REPEATABLE READ` transaction had its snapshot, and a model tester of writes got duplicates there, after a `SELECT 1` or the description of a parameter. A description that takes the snapshot now passes the barrier.
A read that takes it sends the request without waiting. The answer names the last overdue commit, and the first write fails with 40001 if the snapshot lacks that. Transactions from before the outage are not affected.

| Option | Why not |
|---|---|
| Reject the write at its commit if its snapshot lacks an overdue commit | A new leader does not know the deadlines of earlier terms, so every transaction that spans a failover would fail |
| Compare the commits' wall-clock times | A wrong clock would cause false conflicts |
| Send an empty commit first | A second log entry, fsync and broadcast per transaction |

**Test.** `UnknownOutcomeTest`, which failed before the fix, and `SessionVisibilityTest.onlyAWriteAsksForTheVersionOfOverdueCommits`.
Two later tests found no defect. `SessionVisibilityTest.descriptionOfAWritePassesTheBarrierOnlyIfItPinsTheSnapshot` fails if a description skips the barrier.
`WriteBarrierSimulationTest` changes the leader before and after the commit's deadline; four of its eight cases fail if the barrier does not wait for the epoch.

**Original script.** `unknown_commit_overtakes_later_write.py` exits with 0 for both variants, and so does `write_skips_barrier.py`.
With two new workers, three replicas of `6b86ebf8` and a frozen witness, the later `DELETE` saw the commit in one run, and a `REPEATABLE READ` query during the fault failed with 57P03.
Such a leader enforces no deadline and names no overdue commit, so the rest of the fix applies only once the catalog is upgraded.

**Cost.** One round trip to the leader, and one from it to a follower, per writing transaction, and in the background per `REPEATABLE READ` transaction that is not read-only. During an outage the first write fails, where a transaction used to get as far as its `COMMIT`. Two optional fields; a leader of an earlier release logs an empty entry instead.
