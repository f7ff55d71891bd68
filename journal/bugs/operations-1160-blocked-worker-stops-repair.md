# operations-1160: a worker with a blocked disk stopped repair and removals

**Found by** a model tester of the operator's tools.

**Symptom.** Its replicas were never replaced, and counted as live. The sets that it led were not repaired after another member's death, and `node remove` of any member did not end.

**Cause.** A worker reported only failed disks to its peers, not blocked ones. So it stayed the leader of its sets' repair, although it applied no metadata.

**Fix.** It now also reports that all its storage directories are blocked, or that its metadata disk has been for 30 s. It then counts as dead for repair. In the second case its replicas still count as live, since they can be read. A blocked metadata write also starts the probe of an only disk.

**Test.** `BlockedStorageTest.otherWorkersTakeTheBackgroundWorkOfOneWhoseMetadataIsBlocked` failed before the fix. `compactionReleasesItsLocks` checks the count of live replicas; that step has not run without the fix.

**Cost.** A block that outlasts `repair-delay` moves the worker's replicas away. See operations-1202 for a worker that is cut off from only the catalog.
