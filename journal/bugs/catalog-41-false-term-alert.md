# catalog-41: a healthy replica reported that its term cannot be stored

**Found by** a model tester of the fixes, in two runs under overload.

**Symptom.** Just after a slow start, a replica with a healthy disk logged "the term 3 cannot be stored", restarted its log, and served 5 s later.

**Cause.** `StorageWatchdog` measured its 5 s from the last check that had found the term stored, or from its creation. After a longer gap, one check during an ordinary write counted as a failure.

**Fix.** The time begins with the first check that misses a term, and again whenever that term has been stored.

**Test.** `StorageWatchdogTest`, which failed before the fix. There is no original script.

**Cost.** A real failure is noticed one check later.
