# operations-13: files written while a rack was down kept all replicas in one rack

**Found by** a model tester of writes.

**Symptom.** After the rack had returned, these files stayed in the other one, with three live replicas.

**Cause.** Repair looked only at lost members, and balancing only at volumes.

**Fix.** Balancing first moves a set with files whose members could span more racks, one member at a time.

**Test.** `RepairPlannerTest.setsThatWereFormedWhileARackWasDownGainThatRack`.

**Original script.** `rack_diversity_is_never_restored.py` passes. The test failed without the fix.

**Cost.** After the upgrade, existing sets of that kind are copied once, at `repair-rate`. That includes imports whose sources were all in one rack.
