# operations-53: repair tried the same three full workers without end

**Found by** a model tester of the fixes to draining, also on 6b86ebf8.

**Symptom.** A set stayed at two replicas, or a drain did not progress, although a fourth candidate had free space.

**Cause.** A failed target was avoided for 30 s, and a set is retried every 10 s from the same place on its ring. The first target was eligible again at the fourth attempt.

**Fix.** The leader remembers the failed targets of each set until the set has moved or no other target is left.

**Test.** `ReplicaSetMoverTest.repairTriesEveryTargetBeforeItRepeatsOne` failed without the fix.

**Original script.** `repair_cycles_through_full_disks.py` passes; its variant `drain` was not run.

**Cost.** None. Each full worker still costs a set one attempt, and so 10 s.
