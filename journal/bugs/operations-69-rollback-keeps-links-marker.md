# operations-69: after a rollback, `files/links-copied` hid new hard links

**Found by** a model tester of the runbooks. It was a gap in the fix of load-1, and in no release.

**Symptom.** Workers were upgraded, rolled back to `6b86ebf`, given an import and upgraded again. The marker existed, so the sources were overwritten. Two replicas were still links to them,
and the table failed with XX001 after the loss of one disk (2 of 2 runs).

**Cause.** The marker was written while a rollback was possible, and the earlier release does not delete it.

**Fix.** It is written only after the feature level has risen. A further file to delete in the steps of a rollback was rejected: forgetting it would give no error.

**Test.** `LinkedReplicaCopierTest` requires that the marker is absent before that, and present afterwards. It fails without the check of the level.

**Original script.** `rollback_keeps_links_copied_marker.py` stops in its set-up, where it waits for the marker before the rollback. With a pause of 10 s in place of that wait, no link remained and the rows survived (one run).

**Cost.** The marker appears only when the upgrade is complete. Until then each start looks for links again.
