# catalog-15: a foreign catalog disk without a cluster id blocked two empty replicas

**Found by** a model tester with a history checker.

**Symptom.** One replica had the disk of another cluster, from a release without cluster ids, and the two others were empty. They copied its log, and the catalog then waited for an operator, with a message that blamed the workers. Nothing was lost.

**Cause.** Such a disk shows no id, so `PeerFilter` cannot tell it from the cluster's own disk before an upgrade. Only its commits differ, and those are known only after an election.

**Fix.** The elected leader decides as the filter would have. If its state has no id, a majority of the replicas started empty, and a read quorum of witnesses has a history with an id that lacks its commits, it archives its state and
recovers from them, under the rule for empty disks. Without that majority, as with a single replica, it still waits, but now names itself as the fork.

**Test.** `ForeignCatalogDiskTest`. Its first case was an expected failure before. Four more restart replicas between the copy and the archive. They needed no change, since a replica counts as empty until it has caught up, and they fail without the fix.

One of 2,500 random schedules later did not serve again after a majority of foreign replicas. The simulated operator erased only the replicas that showed the foreign id, and not the one that had copied that log
without applying it yet, so they kept copying it from each other. The manual says to erase all of them. That operator now also erases a replica whose log begins with the foreign entry; the checks are unchanged.

**Original script.** There is none, and the fix was not tried on real processes.

**Cost.** None.
