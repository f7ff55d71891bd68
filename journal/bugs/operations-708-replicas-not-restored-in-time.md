# operations-708: with one disk blocked, replicas were once not restored in 60 s (unconfirmed)

**Found by** one failure of `SeveralDisksTest`; [storage-550](storage-550-restored-replica-outlives-its-file.md) has the attempts to reproduce it.

**State.** That case passed in each run since, on a loaded machine, also with a load of the system logs every 4 s. No test shows the bug, so it has no entry in the known issues. Nothing was changed for it.

It passed once more on a machine with a load average above 50. [operations-1160](operations-1160-blocked-worker-stops-repair.md) does not explain it, since that needs all disks of a worker to block.

## A second derivation from the code

The test waits until each worker has exactly as many replicas as there are files, so a surplus replica fails it as a missing one does. These paths were read for a state that lasts 60 s:

| Path | Result |
|---|---|
| A download, fsync or installation on the blocked disk | Each runs through `Disk.runCall`, which fails once the disk counts as blocked. No permit stays taken |
| The disk goes offline between a restored copy and the removal of its suspect mark | The mark is lost, and the auditor's second search finds the file 20 s later |
| A write that was open when the disk went offline | The auditor searches again when it closes. The files of the temporary table are confirmed at each poll until that succeeds |
| A repair whose target's copy was on the blocked disk | It fails when the wait of the test begins, and the only target is excluded for 30 s. A second failure would exceed 60 s, but no cause for one was found |
| A deletion that waits for durability | It has no timeout |
| A copy that is installed after its deletion record | The only path that lasted longer, 15 minutes. It is fixed as storage-550 |

So storage-550 remains the only known cause, and the code has no other that could be tested.
