# operations-42: a file whose holders are all read-only is never repaired (open)

**Found by** a model tester of the fix of [operations-40](bug-operations-40-read-only-disk-stays-healthy.md), which caused it. With two holders dead and one read-only, the last replica was not copied in 90 s. No data was lost.

**Cause.** `ReplicaReports.getRepairView` marks a worker with a failed disk as dead, so `RepairPlanner.isLeader` finds no member to lead the repair.

**Not attempted.** A member that is alive in the membership view could lead. The earlier fix stays, since it takes one faulty disk to show operations-40, and three for this.

**Test.** `FailedDiskTest`, marked as expected to fail.
