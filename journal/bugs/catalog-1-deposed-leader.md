# catalog-1: a deposed leader passed the read fence

**Found by** a model tester of the catalog.

**Symptom.** The catalog leader and one worker were cut off together. The other replicas elected a leader and acknowledged a
sync commit. The worker's fence fell back to the old leader, and its queries missed the commit for as long as loaders kept
sending writes to that leader.

**Cause.** We took a Ratis read for a proof of leadership. The source of Ratis 3.3.0 shows three reasons why it is none:

| Class | Behavior |
|---|---|
| `ReadIndexHeartbeats.addAppendEntriesListener` | Sends no heartbeat if a read of the same commit index was confirmed before |
| `AppendEntriesListeners.add` | A read joins a confirmation that began before it |
| `LeaderStateImpl.EventProcessor` | Checks its followers only when its event queue is idle, so requests keep a deposed leader in its role |

The simulation's Raft confirms every read, and so could not show this. Our own heartbeat during a slow transfer also counted a
follower's refusal as a sign of life.

**Fix.** `RaftReplica.awaitLinearizableRead` sends its own heartbeats, and requires a majority that accepts the term after the
call. The Ratis read only waits for the state machine. The fence, the validation of witness reports, catching up and backups all
use this one method. The supervisor thread also makes a leader step down when no majority has answered for 3 s.

**Test.** `LeadershipTest`, on real replicas. Both of its cases failed before the fix.

**Original script.** `deposed_leader_serves_stale_read.py` exits with 0 in both variants: the cut-off worker fails with 57P03.

**Cost.** One round trip to a follower per read of the catalog. Queries make such a read only when the witnesses are late. No
format or protocol changes.
