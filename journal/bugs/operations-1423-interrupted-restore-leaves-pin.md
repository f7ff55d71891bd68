# operations-1423: the repetition of an interrupted `backup restore` left the first pin

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** `--keep` spared the files of that backup until an operator deleted the pin that it named.

**Cause.** The repetition overwrote the stored path of the pin. The pin was also written before its path.

**Fix.** The path is stored first, and the command deletes the pin that the data directory names before it creates one.

**Test.** `BackupDirectoryTest.repeatedRestoreReplacesThePinOfAnInterruptedOne` failed before the fix.

**Cost.** None. A restore that is never repeated keeps its pin, since nothing tells it from one whose replica has yet to start.
