# load-54: IMPORT NEW FILES can fail while a worker exits

**Found by** a model tester of the promises, in the record of a rolling restart. `6b86ebf` has it too.

**Symptom.** At the exit of a worker that got SIGTERM, `IMPORT NEW FILES` fails with 08006 instead of skipping it with a warning: in 6 of 6 restarts, at a load average above 200. A repetition succeeds, and nothing is lost.
Once, an import in that window got XX000, since the worker's executor had already shut down.

**Cause.** `TreeListing` skips only a worker that is dead in the coordinator's view.

**Fix.** With `NEW` or `SKIP_STOPPED_WORKERS`, a worker whose listing fails with 08006, 57P01 or 57P03 is skipped and named in the warning. `ImportServer` reports any error after the shutdown of its executor as 57P01.

**Test.** `ImportMembershipTest.importOfNewFilesSucceedsWhileAWorkerStops`, which failed before the fix. `sourcesOfADeadCoordinatorReturnWithoutTheHealthService` checks the warning. No test forces the 57P01 path.

**Cost.** A running worker behind a broken link is skipped too, with the warning. A worker that stops after the listing, while it copies or moves its files, still fails the import.
