# commit-700: a write missed the commit that its client had abandoned

**Found by** a model tester of the core under faults.

**Symptom.** One of two workers paused. A client sent `COMMIT`, closed its connection after 2 s, and sent `DELETE` and `INSERT`, or `REVOKE ALL`, through another. When the pause ended the row was there twice, or the role kept its privilege.

**Cause.** The fence omits a commit until it is stable. The write barrier of [commit-40](commit-40-write-misses-overdue-commit.md) waited only for commits past their deadline, but a client can give up much earlier.

**Fix.** Every commit states a time until which its client was connected. The leader now uses it in three more ways.

| The abandoned commit | Rule |
|---|---|
| Is in the log when the barrier arrives | The barrier waits for it, unless it is a write of rows within its lease of 1 s |
| Arrives after the barrier, as when the leader had paused | The leader refuses it if a barrier has arrived since `barrier_nanos`, and the worker probes its client. This covers a later write that is still open, or that changes nothing |
| Follows an append of its own session | `RecentWrites` keeps the last write of another session too. The append needs no probe, so it does not show that the client was connected |

The second and third were leads of the same tester, and were reproduced in the simulation.

| Option | Why not |
|---|---|
| The barrier waits for every commit that the leader has accepted | The staging of one bulk commit would stop all writers |
| Any barrier since `connected_nanos` refuses the commit | A statement's own barrier is one, and workers share barriers among their sessions. Beside any other writer, each schema change would need two probes. `barrier_nanos` therefore lies 0.1 s after the start of the commit |
| Every commit that the barrier awaited counts as overdue | A `REPEATABLE READ` transaction would fail beside any concurrent commit. Only one that took 2 s to become stable counts |

A bulk commit that has queued probes before it is sent, because a refusal would send it to the end of the queue. Sessions inside a worker never give up, so nothing waits for them.

**What stays.** The windows in docs/clients.md. A `READ COMMITTED` transaction passes the barrier again at a later write, but at most once a second, so that a batch of statements does not pay a round trip each.

**Tests.** `WriteBarrierSimulationTest.barrierCoversAnUnstableCommitWhoseClientMayHaveDisconnected`, and in `OvertakenCommitSimulationTest` the cases `delayedCommitFollowsABarrierOnlyIfItsClientIsConnected` and `ownAppendDoesNotHideTheLaterWriteOfAnotherSession`. All three failed before the fix, and so did `SessionVisibilityTest.laterWriteOfAnOpenTransactionPassesTheBarrierAgain`.

**Cost.** A write can wait for one concurrent commit before it starts. A commit that needs over 0.1 s to reach the log beside other writers pays one probe of 20 ms. One optional field, which is not logged; the fix applies once the catalog is upgraded.
