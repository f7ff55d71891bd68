# load-49: a removed worker does not return the sources in its own import directory (open)

**Found by** a model tester of the promises, with [load-48](bug-load-48-removal-strands-moved-sources.md).

**Symptom.** A worker is removed during the transaction of a `MOVE`, which does not commit. The sources that it has taken stay in `.moving-WORKER` on its machine. None is deleted.

**Cause.** The worker exits before the outcome is known, and no other worker can see that directory.

**Tried.** The fix of load-48, which needs a shared directory. A removal that waits for such a transaction would need a new request to the worker, and could not cover a stopped one; it was not built.

**Test.** `ImportMembershipTest.removedWorkerReturnsTheSourcesInItsOwnDirectory`, which is expected to fail.
