# load-54: IMPORT NEW FILES can fail while a worker exits (open)

**Found by** a model tester of the promises, in the record of a rolling restart. `6b86ebf` has it too.

**Symptom.** At the exit of a worker that got SIGTERM, `IMPORT NEW FILES` fails with 08006 instead of skipping it with a warning: in 6 of 6 restarts, at a load average above 200. A repetition succeeds, and nothing is lost.
Once, an import in that window got XX000, since the worker's executor had already shut down.

**Cause.** `TreeListing` skips only a worker that is dead in the coordinator's view.

**Not attempted.**

**Test.** `ImportMembershipTest.importOfNewFilesSucceedsWhileAWorkerStops`, which is expected to fail if it meets that window.
