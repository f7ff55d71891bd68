# catalog-3: witnesses that were declared powered off hid a later write

**Found by** a model that read the code of `nyala recover --powered-off`; a model tester of the catalog reproduced it.

**Symptom.** All five witnesses of seven workers were declared powered off, and a write was acknowledged. The five then started with an old catalog
disk while the two others were down. They served without the write, and the two others halted. The fault budget had been narrowed instead of fixing this.

**Cause.** The declaration, an override, replaces the witnesses without their majority. The recovery rule asked only the witnesses, of which none need hold it.

**Fix.** The possible holders of an override are fixed in advance, and a recovery hears from them.

- The metadata names up to ten standbys. They change only together with the witnesses, so a majority of those knows them before they count. A worker that
  joins later cannot hold an override.
- An override needs an `OverrideQuorum` of catalog replicas, witnesses and standbys, and is refused otherwise. Every worker now fsyncs a change of the witnesses.
- If the evidence of a recovery or of the fence rests on restarted nodes, the same rule must hold for the weakest such quorum. A cut-off worker that never
  restarted is thus no proof, because a quorum need not include it.

| Option | Why not |
|---|---|
| Wait for every worker after a restart of all | One of 250 machines always stays down |
| Require a majority of the standbys | Most clusters of up to 8 workers could replace no witness |
| Require that the declared disks are erased | The cluster cannot check it |

With two or three workers the quorum is one worker and all catalog replicas, since restarted witnesses wait for the catalog there anyway. A larger cluster needs at least three workers.

**The first version allowed two workers,** with all catalog replicas, and that left a hole. In run A the two holders return with old disks, the former witnesses restart,
and the catalog is down. In run B no override happened, all workers restart, and the catalog is down. Every node has the same disk and gets the same messages, and B must serve reads.
So either B waits, which stops reads in a plain outage, or the override of A is refused. It is now refused. The operator starts one worker under a lost name with an empty directory, on any machine.
That is a third holder, and with four or five workers it restores the majority, so that no override is needed.

**Test.** `OverrideSimulationTest`, on 2 to 17 workers and 1 or 3 replicas, with old and empty holders, a cut-off worker and late workers. With the earlier rule
(`RECOVERY_HEARS_OVERRIDE_HOLDERS` disabled) it finds the stale read. `RemovalSchedules` had required an override on one worker of four or more; it now requires the
refusal, and that writes resume when the lost workers start with empty disks. The planted defect `REPEAT_POLL_ON_NEW_SET` moved from a search over 400 seeds, which had
needed 296 of them, to a scripted schedule.

`twoOldDisksHideNoCommitWithoutTheCatalog` is run A on 4 to 7 workers; its five-worker case was an expected failure before the refusal. The random schedules no longer spare overrides on two workers.
Four scenarios and `WitnessRemovalTest` replaced three of five witnesses with two workers; they now have six workers and the same assertions.

**Original script.** `known_l1_powered_off_witnesses_hide_write.py` exited with 0 with the first version. Its set-up is an override on two of seven workers, so it now stops at the refusal.
A copy that prints the command's output shows that refusal, which asks for three running workers. A copy with eight workers exits with 0, and so does one that starts an empty third worker first.

**Cost.** Some overrides are refused, among them every one in a cluster of four or five workers, and the operator must start lost nodes instead. After a restart of all nodes, absent standbys can keep the cluster
waiting; `docs/recovery.md` has the numbers. The standbys are an optional field of the cluster, which earlier releases retain.
