# operations-1202: a worker that was cut off from only the catalog stopped the repair of its sets

**Found by** a model tester of the fixes of recovery, as a sibling of operations-1160.

**Symptom.** One worker lost its link to the catalog, and another died. With `repair-delay = 5s`, 11 files still had two live replicas after 100 s, while writes worked.

**Cause.** The first live member leads the repair of a set, although it may be unable to commit. The owners of compaction, retention and scheduled refreshes are chosen in the same way.

**Fix.** A worker reports to its peers that it has not reached the catalog for 10 s. It then leads a set only if no other member can, and owns no background work while another worker is available.
Counting it as dead for repair, as for a blocked disk, would start needless moves at the end of each outage of the catalog.

**Test.** `RepairPlannerTest.workerThatIsCutOffFromTheCatalogLeadsOnlyIfAllMembersAre` failed without the new choice. In the tester's script all sets are repaired 6 s after the death. The choice of the other owners has no test.

**Cost.** One field of the replica report, which 0.5 ignores. Each worker sends two more reports per outage of the catalog.
