# catalog-1620: after a start that had ignored `bootstrap`, the documented `touch` created no cluster

**Found by** a model tester of the fourth fix of [catalog-37](catalog-37-image-with-permit.md). Release 0.5 has the same defect for a configuration file from before the boot, which that tester reported as catalog-1623.

**Symptom.** The operator touched the file that the log named, and restarted. The catalog kept waiting until its directory was emptied again.

**Cause.** The waiting start had created a Raft directory, and a replica that has one wrote no seed.

**Fix.** It also writes one if it has no seed and no cluster id, and its log has never caught up. That replica knows no more than an empty one, and a seed is adopted only at version 0.

**Test.** `FirstStartTest.touchOfThePasswordFileCreatesAClusterAfterAStartThatIgnoredBootstrap`, which was written with the fix. The tester's scripts showed the bug.

**Cost.** None.
