# catalog-33: an image from the time of one witness serves again (partly fixed)

**Found by** a model developer, in the simulation, from a tester's lead.

**Symptom.** The only catalog replica and the only witness were imaged. Two more workers became witnesses, and confirmed commits. The image then started, and served without those commits: in 3 of 4 runs although the two workers were running, and always if they were stopped.

**Cause.** The two old disks are all the nodes that their metadata names, and the only holders of the next change of the witnesses. So the recovery rule is met. Two old disks suffice only with one replica and one witness.

**Fix.** The leader uses all other evidence that exists.

- With one witness, a restarted leader always waits 1.2 s for reports, since running workers reconnect once a second. It then adopts the later history.
- If a state has one or two witnesses, and they and the replicas have all restarted with at most two disks between them, it also waits for every worker that a stored view or the health service lists, except removed ones (`ListedWorkers`).
  That covers an image of a cluster that had shrunk and regained the same workers, and one beside a health service that has kept running and answers. A restore, and a `--without` that names a witness or replica, skip this wait.

The second part first applied only to one witness. A model tester of the fix imaged the replica and one of two witnesses, and emptied the other's disk. That is beyond the fault budget, but the health service had the evidence.

| Option | Why not |
|---|---|
| Wait only for workers whose incarnation is newer than on the witness's disk | The worker stores the new view at once, so its second restart would end the wait |
| Wait until the health service answers | It stores nothing, and a one-worker cluster could not restart while it is down or paused. That tester showed the image beside a paused one; the same pause must not stop a real restart |
| A token as for the [first start](catalog-21-second-first-start.md) | It would need storage outside the machine at every start |
| Adopt the later history when its workers return, if the image has taken no commit | Not built. The stale reads have happened by then, and the leader would have to revoke its own and the witness's proof of having caught up. The workers halt, and both histories are kept |

**What cannot be fixed.** In run A the machine of a one-worker cluster restarts, with its health service, and must serve. In run B the cluster has grown, and the machine starts from an image of that time,
while the later workers are down or cut off. All three processes have the same disks, settings and messages in both runs, and any clock reading fits both.

**Test.** `SingleWitnessSimulationTest`. Its cases with running workers failed before the first part, and the four with stopped workers before the second. `KnownRecoveryBugsTest` has run B.
In one run on real processes, beside a running health service, the image named the two stopped workers, and served their write once they had started.
`DiskRulesTest.oldDiskWithASupersededCommitIsArchived` needs a recovery without a stopped worker. Its harness has one membership list for all workers, so it now removes the worker that the witness never met; its assertions are unchanged.

**Cost.** A cluster with one witness serves up to 1.2 s later after a restart of its catalog. One with a single replica, whose other workers were declared powered off but not removed, waits for them after a restart of both nodes,
until they start or `nyala recover --without` names them. So does one with two witnesses, if enough disks are empty too.

## Second attempt: it stays a limit

P6 forces run A to serve: a restart of nodes with intact disks costs time, and needs no operator. The recovery rule agrees, since no holder is silent. Waiting in run B means waiting for a command after every reboot of a one-machine cluster.
`IndistinguishableRunsTest` runs both from the same disks, and finds equal counts of messages by sender and type.

No rule for growth helps, such as a second replica before a second worker, because the image predates whatever growth writes. The [boot of the machine](catalog-37-image-with-permit.md#second-fix-a-permit-lasts-for-one-boot) does not separate the runs either: both have one.
In general, an image of every node that a state names is a cluster. With three replicas or two witnesses that takes more old disks than the fault budget allows.

## Third attempt: copied directories

A model tester noted that runs A and B differ after all if the old state comes back as a copy of the directories, as from a file backup. Each now has a file with its own creation time (`DirectoryOrigin`).
If the only replica and the only witness both find a later one, the leader waits for `later-workers`: until a worker reports later metadata, or `nyala recover --without later-workers`. A copy of one of the two is within the fault budget, and needs no operator.
`nyala cluster start` clears the mark, since it starts every worker of its directory.

**Cost.** Moving both directories to another file system needs that command once.

**What remains.** Images of whole disks, copies over an existing directory that keep its files' inodes, file systems without creation times, and copies of directories that release 0.5 wrote.

**Test.** Two cases of `SingleWitnessSimulationTest`, and `DirectoryOriginTest`. `KnownRecoveryBugsTest` still has the image.

## Fourth attempt: copies over the existing directories

The mark never changed, so `rsync` skipped it and `cp` wrote equal bytes into it. The replica and each worker now create it anew at every change of the witnesses. A copy from before the growth then has an older time than the file that it overwrites or replaces, and counts as a copy.
The change time of the mark was rejected as evidence, since a container's recursive `chown` sets it at an ordinary restart.

**What remains.** Images of whole disks, file systems without creation times, and copies that release 0.5 wrote. Those have no mark, exactly like the directories of an upgrade, which must start.

**Test.** `DiskRulesTest.growthRenewsTheOriginMarksOfTheReplicaAndTheWitness` failed before the fix.

**Cost.** One small file is replaced per node and change of the witnesses.
