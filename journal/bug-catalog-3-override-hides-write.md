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

Small quorums include all catalog replicas. Three restarted replicas then outnumber two old disks, and one absent machine of five still blocks nothing.

**What is not fixed.** Take seven workers, of which two hold the override. In run A those two return with old disks, the five former witnesses restart,
and the catalog is down. In run B no override happened, all seven restart, and the catalog is down. Every node has the same disk and gets the same messages, and B must serve
reads. With a single catalog replica there is a second pair: an old catalog disk, one old holder and the other absent, against a power loss with one worker absent.
Only refusing every override on two workers would close these, and with it the replacement of three of five witnesses. So such an override tolerates one old disk, not two,
until two replicas answer. The fault budget has its earlier wording, and this case is a known issue; `KnownRecoveryBugsTest` shows it.

**Test.** `OverrideSimulationTest`, on 2 to 17 workers and 1 or 3 replicas, with old and empty holders, a cut-off worker and late workers. With the earlier rule
(`RECOVERY_HEARS_OVERRIDE_HOLDERS` disabled) it finds the stale read. `RemovalSchedules` had required an override on one worker of four or more; it now requires the
refusal, and that writes resume when the lost workers start with empty disks. The planted defect `REPEAT_POLL_ON_NEW_SET` moved from a search over 400 seeds, which had
needed 296 of them, to a scripted schedule.

**Original script.** `known_l1_powered_off_witnesses_hide_write.py` exits with 0.

**Cost.** Some overrides are refused, and the operator must start lost nodes instead. After a restart of all nodes, absent standbys can keep the cluster
waiting; `docs/recovery.md` has the numbers. The standbys are an optional field of the cluster, which earlier releases retain.
