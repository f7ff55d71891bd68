# load-24: a worker did not start without its import directory

**Found by** a model tester of the loading fixes.

**Symptom.** A worker that could not read its import directory exited at start. The fix of load-4 caused this.

**Cause.** The constructor of `MovedSources` looked for staged sources, and now threw the error.

**Fix.** The worker looks in the background, and fails imports until that has succeeded.

**Test.** The last part of `MovedSourcesFaultTest` failed before the fix.
The original script passes.

**Cost.** None.
