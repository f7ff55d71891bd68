# load-27: an import directory that was mounted late hid staged sources

**Found by** a second model tester of the fixes.

**Symptom.** The sources of an aborted `MOVE` stayed staged, and the next import succeeded without them.

**Cause.** The worker looked for the writes of earlier processes only once.

**Fix.** It looks every second and before each import.

**Test.** `MovedSourcesFaultTest.checkLateImportDirectory`. If the worker looks only once, the source does not return within 60 s. The
original script failed before the fix and passes.

**Cost.** One directory listing per second and worker.
