# catalog-33: an image from the time of one witness serves again (partly fixed)

**Found by** a model developer, in the simulation, from a tester's lead. It was not tried on real processes.

**Symptom.** The only catalog replica and the only witness were imaged. Two more workers became witnesses, and confirmed commits. The image then started, and served without those commits, in 3 of 4 runs although the two workers were running.

**Cause.** The two old disks are all the nodes that their metadata names, so the recovery rule is met. A restarted leader waited for late reports only until all of its witnesses had reported, and running workers reconnect once a second.

**Fix.** With one witness, a restarted leader always waits 1.2 s for reports. It then adopts the later history.

**What cannot be fixed.** In run A a one-worker cluster restarts, and must serve. In run B its image starts after the cluster has grown, while the later workers are down or cut off. Both nodes have the same disks, settings and messages.
A token as for the [first start](bug-catalog-21-second-first-start.md) would need storage outside the machine at every start. Waiting for the health service's list would not help, since it is lost in a power loss, and would stop run A whenever that service is down.
Two old disks suffice only with one replica and one witness.

**Test.** `OverrideSimulationTest.imageOfTheOnlyWitnessAndReplicaWaitsForRunningWorkers`, which failed before the fix. `KnownRecoveryBugsTest` has run B.

**Cost.** A cluster with one witness serves up to 1.2 s later after a restart of its catalog.
