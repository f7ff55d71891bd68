# catalog-18: a write with `sync_mode = off` stayed invisible behind a partition

**Found by** a model tester with a history checker.

**Symptom.** Two of three witnesses were cut off. A `TRUNCATE` with `sync_mode = off` was acknowledged, and 20 s later their queries still
returned the rows, although both services were up.

**Cause.** The leader acknowledged such a commit once all three catalog replicas had it. The fence passes on the witnesses alone.

**Fix.** Every commit waits for a majority of the witnesses. No weaker rule keeps the 10 s: a read quorum that is cut off receives the same messages as
one whose catalog is down, and must answer then ([witness-removal.md](../witness-removal.md)). The path through all replicas is deleted.

A change of a worker's lifecycle with `sync_mode = off` still goes on without lost witnesses, because `nyala node remove` starts the repair of
their files. It now also does so if the leader notices the loss only after it has logged the change.

**Test.** The simulations now require every later read to see an acknowledged write, with or without sync. With the witnesses left out
(`UNSYNCHRONIZED_COMMIT_IS_DURABLE` disabled), `COMMIT_WITHOUT_SYNC_OR_WITNESSES` finds the stale read. That scenario and
`FenceSimulationTest.declaringLostWitnessesPoweredOffRestoresSyncWrites` had required the acknowledgement that is this bug.

**Original script.** `unsynchronized_write_stays_invisible_in_partition.py` exits with 0: the write is not acknowledged.

**Cost.** `sync_mode = off` no longer gains anything. Its commits, and the file locks of `UPDATE` and `DELETE`, take as long as sync commits: 6.8 instead of
4.5 ms by the figures of [recovery-rule.md](../recovery-rule.md#cost), not measured again. They are refused while a majority of the witnesses is lost.
In return they survive two old catalog disks.
