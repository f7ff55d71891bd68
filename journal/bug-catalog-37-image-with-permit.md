# catalog-37: an image from before the first start that includes its permit (open)

**Found by** a model developer, as the remainder of [catalog-21](bug-catalog-21-second-first-start.md), and shown in the simulation.

**Symptom.** A machine is imaged before the cluster's first start, with `bootstrap = true` in its configuration, or with the backup directory and its token on the same disk. The cluster runs. After a power loss the image starts before the other workers.
It serves the first state and takes writes, and the other workers halt when they return. Nothing is deleted.

**Why no node can see it.** Run A is the first start, and must serve. Run B is the start of the image while no later worker reaches it, and the health service has restarted. Disks, settings, token and messages are equal.
If a later worker runs, or the health service still lists one, `FirstStart` waits for it.

| Option | Why not |
|---|---|
| Let the permit expire | An image can start early, and a real first start late |
| Bind the permit to the boot id | `bootstrap` is read anew at every start, and a reboot between a restore and the first start is legitimate |
| Replace both permits by a command that an operator sends to the running replicas | Not built. It needs a new command and message, and a new step in every script, unit and restore that starts a cluster |

So this bug is a trade-off, and no impossibility: the two runs are equal only because the permit is stored. That command would close it, unless a script sends it at every boot.

**Test.** `KnownRecoveryBugsTest.imageFromBeforeTheFirstStartWaitsAlthoughItHasThePermit`, expected to fail.
