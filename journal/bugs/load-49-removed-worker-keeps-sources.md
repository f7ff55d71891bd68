# load-49: a removed worker does not return the sources in its own import directory (open)

**Found by** a model tester of the promises, with [load-48](load-48-removal-strands-moved-sources.md).

**Symptom.** A worker is removed during the transaction of a `MOVE`, which does not commit. The sources that it has taken stay in `.moving-WORKER` on its machine. None is deleted.

**Cause.** The worker exits before the outcome is known, and no other worker can see that directory.

**Fix, for a running worker.** Before a removed worker exits, it aborts the open writes whose sources it has staged, and finishes them by their durable outcome, for at most `drain-timeout`.

**Open.** A worker that is stopped at its removal, or that learns no outcome within that timeout, leaves the sources staged. No other process of the cluster can reach its directory.

**Test.** `ImportMembershipTest.removedWorkerReturnsTheSourcesInItsOwnDirectory`, an expected failure before the fix. `removalOfAStoppedWorkerReturnsTheSourcesInItsOwnDirectory` is expected to fail.

**Cost.** The removal aborts a `MOVE` that might have committed later.

## Why no fix exists for a stopped worker

The worker stops before the outcome is known, and no process can reach its directory afterwards. So the directory is the same whether the transaction commits or not, while the sources must be gone in one case and present in the other.
Leaving them in place until the commit would expose the inodes of committed replicas to their writers, and import them twice. Refusing the removal would keep a lost machine in the cluster for good.

A second review built nothing either. The expected failure needs the source at its path while its only machine is down, so any fix must leave it there until the commit, and then fails in the run that commits.

Starting the removed worker once more returns the sources, before it exits. The expected failure now also checks that.
