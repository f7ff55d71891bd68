# commit-1122: an abandoned write followed a later statement that found nothing to undo

**Found by** a model tester of the core under faults.

**Symptom.** A `CREATE POLICY ... USING (true)` waited for a lock, or for a pause of 0.8 s, and its client closed. A later `DROP POLICY IF EXISTS` was acknowledged, and the policy then appeared. So did a column after `DROP COLUMN IF EXISTS`, and rows after `DROP PARTITION`.

**Cause.** A statement that changes nothing leaves no key at the catalog, only its barrier, and barriers count from the start of the commit. The worker's own check before that did nothing below 1 s, and awaited no acknowledgement above.

**Fix.** If the client was last known to be connected over 0.1 s ago, or 1 s for a write of rows, the worker looks for a close before the commit: a Terminate message, or a socket that has left the state `ESTABLISHED`, which also shows a FIN behind unread input.
Such a client must acknowledge a probe, and five more must cause no reset.

| Option | Why not |
|---|---|
| Count barriers from the time at which the client was connected | A statement's own barrier is one, so every slow statement would need the probe that a client fails after its Terminate, even with no other session |
| Probe whenever further input has arrived | A pipelining client would pay 20 ms per commit, and fail if it had not read its results for 30 s |

**Tests.** `SessionVisibilityTest.delayedRequestOfAClosedClientIsNotCommitted` fails without the call. `PendingCloseTest` covers the new method. Both variants of the tester's script pass.

**Cost.** Such a commit waits up to 1 ms for further input. A client that has closed only its output waits 0.5 s [once](commit-1240-terminate-delays-each-commit.md). One that closes without reading its result loses a commit that starts after those times.
