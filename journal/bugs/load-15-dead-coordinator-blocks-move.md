# load-15: the MOVE of a dead coordinator blocked its path

**Found by** a model tester of the clients.

**Symptom.** The sources did not return, and every import of the path failed with 55006 for up to 24 hours.

**Cause.** Nothing aborted the write.

**Fix.** A worker that holds staged sources aborts their write when its coordinator is dead.

**Test.** `MovedSourcesFaultTest.checkDeathOfCoordinator`. With only the abort taken out, the source does not return within 60 s. The
original script failed before the fix and passes.

**Cost.** A coordinator that is paused until it counts as dead loses its open `MOVE` transaction with 40001.
