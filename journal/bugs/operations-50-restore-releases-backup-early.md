# operations-50: a restore released its backup while files had one replica

**Found by** a model tester of restores and upgrades.

**Symptom.** With two of three disks full, no file listed `(backup)` any more and the pin was deleted, although each had one replica. An operator or `--keep` may then delete the backup.

**Cause.** `RepairPlanner.chooseMembers` dropped `(backup)` like any removed member, whatever the size of the new set.

**Fix.** It stays until the set has as many running members as a write needs, and all of those verify the files before it leaves.

**Test.** `ReplicaSetMoverTest.aRestoredSetKeepsTheBackupUntilTwoMembersRun` failed without the fix.

**Original script.** `restore_completes_with_one_replica.py` passes.

**Cost.** A member that took its files earlier reads them once more. A worker that the cluster has never seen does not count, so a restore that starts with one worker still completes with one replica.

**A gap,** found by a model tester of this fix: balancing took `(backup)` for a set without a rack, and moved it to one worker. It now leaves a set with a removed or draining member to repair.
`RepairPlannerTest.balancingLeavesARestoredSetToRepair` failed without that.
The tester's `balancing_drops_backup_at_one_replica.py` passes.
