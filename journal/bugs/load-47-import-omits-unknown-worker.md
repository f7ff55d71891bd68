# load-47: an import omitted a stopped worker that its coordinator did not know

**Found by** a model tester of the promises.

**Symptom.** With the health service down, a coordinator had restarted with an empty disk, or had been down while a worker was added. That worker was stopped.
`IMPORT FILES` stored 500 of 600 rows, with no error and no warning.

**Cause.** The workers to list came from the coordinator's membership view alone.

**Fix.** Each listing names the workers that its responder knows. The coordinator lists those too, and one that it cannot reach counts as stopped. The replica sets were
rejected as the source of names: a worker without files is in none.

**Test.** `ImportMembershipTest.importFailsForAStoppedWorkerThatOnlyThePeersKnow`, which failed before the fix. The tester's script passes.

**Cost.** A new field of the listing, which a worker of an earlier release leaves empty. An import can fail with 08006 in the moment in which a peer knows a new worker and the coordinator does not yet.
A worker that no running worker has ever heard of cannot be told from one that does not exist.
