# operations-708: with one disk blocked, replicas were once not restored in 60 s (unconfirmed)

**Found by** one failure of `SeveralDisksTest`; [storage-550](storage-550-restored-replica-outlives-its-file.md) has the attempts to reproduce it.

**State.** That case passed in each run since, on a loaded machine, also with a load of the system logs every 4 s. No test shows the bug, so it has no entry in the known issues. Nothing was changed for it.

It passed once more on a machine with a load average above 50. [operations-1160](operations-1160-blocked-worker-stops-repair.md) does not explain it, since that needs all disks of a worker to block.
