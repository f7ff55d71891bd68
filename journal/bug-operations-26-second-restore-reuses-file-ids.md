# operations-26: a second restore of one backup reuses file ids (open)

**Found by** a model tester of recovery, also on 6b86ebf. An `INSERT` after the second restore overwrote 24 of 60 replicas that a
worker with the first restore's history needed.

**Cause.** `Lineage.appendEpoch` starts a forced epoch at the backup's next write id plus a constant, so both restores count from
the same id. A new replica is renamed over an existing file.

**Not attempted.** The epoch must start above every write id on the workers' disks, or at one from the clock. `StartEpoch` is replayed
from the log, so that needs a new operation. A random offset would only make the collision rarer, and could start below the first history.

**Test.** `SameClusterRestoreTest`, marked as expected to fail.
