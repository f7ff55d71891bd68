# lake-714: a rewritten external file was read as a mix of two versions

**Found by** a model tester of the journal's leads.

**Symptom.** On a file system with timestamps of 1 s, a rewrite of equal size in the second of the first write kept the cached bytes and bounds of the former content.

**Cause.** A local file's version is its change time.

**Fix.** No byte of a local file is read until the tick of its change time has passed: 2 s if that time is a whole second, and otherwise 20 ms. This assumes that the clocks of the worker and of the file server agree within that tick.

**Test.** `ForeignValuesTest.fileIsNotReadWithinTheTickOfItsChangeTime`. It needs no such file system, which takes a loop mount.

**Cost.** A refresh waits that long for a file that has just been written.
