# catalog-37: an image from before the first start that includes its permit (partly fixed)

**Found by** a model developer, as the remainder of [catalog-21](catalog-21-second-first-start.md), and shown in the simulation.

**Symptom.** A machine is imaged before the cluster's first start, with `bootstrap = true` in its configuration, or with the backup directory and its token on the same disk. The cluster runs. After a power loss the image starts before the other workers.
It serves the first state and takes writes, and the other workers halt when they return. Nothing is deleted.

**Fix for running workers.** A second model checked the argument below, and found that the image also served while the later workers ran, in 6 of 8 simulated runs. They reconnect once a second,
and the restarted health service had listed only the image's worker. A leader without witnesses now waits 1.2 s for reports, as [one with a single witness](catalog-33-image-of-one-witness.md) does, and then adopts their history.

**Why no node can see the rest.** Run A is the first start, and must serve. Run B is the start of the image while no later worker reaches it, and the health service has restarted. Disks, settings, token and messages are equal.
If a later worker runs, or the health service still lists one, `FirstStart` waits for it.

| Option | Why not |
|---|---|
| Let the permit expire | An image can start early, and a real first start late |
| Bind the permit to the boot id | `bootstrap` is read anew at every start, and a reboot between a restore and the first start is legitimate |
| Replace both permits by a command that an operator sends to the running replicas | Not built. It needs a new command and message, and a new step in every script, unit and restore that starts a cluster |

So the two runs are equal for every first start that needs no action after the processes have started, which is the documented one. Only such an action, or a list of the expected workers, can separate them.
Either would stop every existing script that sets up a cluster.

**Test.** `FirstStartSimulationTest.imageWithThePermitWaitsForRunningWorkers`, which failed before the fix. `KnownRecoveryBugsTest.imageFromBeforeTheFirstStartWaitsAlthoughItHasThePermit` has run B, and is expected to fail.

**Cost.** A new cluster serves up to 1.2 s later, if its first worker is ready before that.

## Second fix: a permit lasts for one boot

The table above dismissed the boot too early. An image is booted, so its permit is older than the boot, while an operator writes the permit on the running machine. `bootstrap` in a configuration file, and a restore's token, now count only if their file
was modified since the boot (`BootTime`). That also covers the likeliest case, a forgotten `bootstrap = true` beside an empty disk after a power loss. The clock only ever adds a wait to the earlier rule.

**Cost.** After a reboot between the configuration and the first start, or with a file that is older than a container's virtual machine, the catalog waits and says why. `touch` or `--bootstrap` ends that.

**What remains.** Run A: an operator starts a new cluster with `--bootstrap`, or with a file that was just written, and `docs/deployment.md` promises that it serves. Run B: the image's own boot script does the same, or the disks are rolled back without a boot, while all later workers are silent.
Both give the same explicit statement that the cluster has never served, and a command after the start could be in that script too.

**A count of workers** that a first start must hear was considered later, and not built. Its default would have to be 1, or a cluster of one worker could not start, so the reported run would stay as it is. The operator who
leaves `--bootstrap` in a script against the instructions is also the one who would not set it.

**Tests.** `CatalogNodeTest` and `FirstStartTokenTest.tokenFromBeforeTheBootStartsNoHistory`. A booted image is now the simulation's start without a permit, `FirstStartSimulationTest.catalogDisksFromBeforeTheFirstStartWaitForTheWorkers`.

## Third proposal: a count of expected workers

A model tester proposed a setting with the number of workers that a first start must hear. It was not built. Without a value it changes nothing, and no default is right, since a new cluster may have one worker.
It would protect only an operator who has set it and has still left `--bootstrap` in a unit, against the instruction on the same page. Runs A and B above stay equal for everyone else.

## Third fix: the count, built

The count does help the likeliest operator, who copies the lines of the deployment guide and forgets to remove them: the count is then among those lines. `bootstrap-workers` is now a setting, and part of that snippet.
A state without witnesses is served only once that many workers have reported. One of them that has metadata makes the leader adopt its history, so a second cluster needs that many empty workers.

**What cannot be fixed.** With the default of 1, the reported run stays. An operator who deletes the directories of a cluster and starts one replica and one worker with `--bootstrap` must get a new cluster, as in release 0.5.
That run has the same disks, settings and messages. A record of the first start outside the data directory, such as in `/run`, would refuse it too. The original script sets no count, and still shows the defect.

**Test.** `FirstStartSimulationTest.repeatedFirstStartWaitsForTheConfiguredNumberOfWorkers`. It is the expected failure of `KnownRecoveryBugsTest` with the setting.

**Cost.** None by default. With the setting, a new cluster does not serve while one of its machines is missing, and says so.

## Fourth fix: `bootstrap` starts one cluster

The third fix dismissed a record outside the data directory, because it would also refuse a deliberate new cluster. But the documented first start writes a password file, and deletes it afterwards, so a deliberate one has a newer file.

Once its log names witnesses, a replica with the setting records the SHA-256 of its seed and the modification time of `admin-password-file` (`BootstrapRecord`). It then ignores `bootstrap`, also as a flag, beside that seed, or beside an empty directory and that file.
The record is written to each of three directories that the replica can write: the parent of the data directory, that of the password file, and the `RuntimeDirectory` of the unit. The last covers the boot in which a configuration file counts. It was not tried under systemd.

| Valid start | Why it is still permitted |
|---|---|
| After a crash before the first witnesses | There is no record yet |
| A restore into the same directories, with `bootstrap` for a read-only backup | Its seed is another one |
| A new cluster at the same paths, by the deployment guide | Its password file is new |

**Cost.** A script that empties the data directories and starts again with the same password file now waits, and the log names `touch` as the remedy. One small file in up to three directories. Commits do not wait for the record, since a blocked directory must not stop them.

**What remains.** All records are lost with the data, as in an image of the whole machine or a container without other volumes, or the password file is written anew at each start. Every byte that the replica can read is then as at the first start.

**Test.** `FirstStartTest.forgottenBootstrapStartsNoSecondClusterOnEmptyDisks` fails without the check; `CatalogNodeTest` has each directory and the valid starts. The original script exits with 0. One earlier run of it timed out in its set-up, beside a rebuild.

## Fifth fix: the count is required

No default of `bootstrap-workers` is right, so `bootstrap` now requires it. An empty replica without it exits and names the setting. A replica with a catalog only ignores `bootstrap`, since otherwise
a leftover setting would stop an existing cluster at its upgrade. `nyala cluster` sets the count by itself. A restore's token still needs one worker, unless the count is set.

**What remains.** A cluster of one worker, a count that is too low, or as many empty workers as the count.

**Test.** `FirstStartTest.bootstrapWithoutTheNumberOfWorkersCreatesNoCluster`.

**A mistake.** The AOT training starts its workers one at a time, and hung on the launcher's count until it set its own.
