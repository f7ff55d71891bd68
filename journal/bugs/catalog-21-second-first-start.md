# catalog-21: a catalog disk from before the first start served again

**Found by** a model tester of the operator's tools.

**Symptom.** One machine, with the only catalog replica and a worker, was imaged after `backup restore --new-cluster`. The cluster ran and acknowledged a write. After a power
loss that machine returned first, with the image. It served the backup's state, took writes, and the two intact workers halted.

**Cause.** A state without witnesses satisfies the recovery rule without any worker. A real first start and the start of such an image have the same disks and messages, so only an input from outside
the disks can separate them.

**First attempt, which failed.** The leader waits for every worker that the health service lists (`FirstStart`). That assumed wrongly that the health service stores its list. It stays, as a guard against a forgotten `bootstrap`.

**Fix.** A replica adopts or serves a state without witnesses only with a `FirstStartPermit`, and otherwise recovers from the workers like an empty disk. The permit is one of:

- The setting `bootstrap`, which a new cluster has at its first start anyway.
- A token: an empty file that `backup restore --new-cluster` leaves in the backup directory, so that the documented steps stay the same.

Every replica revokes its permit once its log names witnesses, and a leader takes no commit before its token is deleted. So a crash at any moment of the first start needs no operator.

| Option | Why not |
|---|---|
| Name the workers in the restore and with `bootstrap` | Every script that sets up a cluster would have to change |
| Delete the token before the first epoch | A crash before the first witnesses would leave a cluster that cannot start |
| Bind the seed to its inode and birth time | It would pass the script, which copies files, but not an image of the disk |

**Remainders.** A follower could keep its token, which is [catalog-38](catalog-38-token-of-a-follower.md). An image that also brings back the permit is [catalog-37](catalog-37-image-with-permit.md).

**Test.** `FirstStartTest` on real processes, and `FirstStartSimulationTest` with one and three replicas. All three cases failed without the check in the leader.

**Original script.** `seed_only_disk_hides_acknowledged_writes.py` exits with 0.

**Cost.** `bootstrap` is needed after a restore from a read-only directory or by an earlier release, and until the first worker has joined. A new cluster does not start without the health service. There are two new files, see `docs/formats.md`.
