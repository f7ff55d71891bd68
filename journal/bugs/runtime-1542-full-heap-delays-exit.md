# runtime-1542: a worker with a full heap announced its exit, and then hung

**Found by** a model tester of limits, after the fix of [runtime-711](runtime-711-full-heap.md).

**Symptom.** The process ran for over 60 s after its last log line, without answering.

**Cause, inferred.** `Runtime.halt` loads a class and ends with an operation of the JVM. Both wait behind the full collections that hundreds of other threads request. No stack trace could be taken.

**Fix.** The watchdog calls `_exit` of the C library, through a handle that it has linked and called once at its start.

**Cost.** None.

**Test.** `FatalErrorsTest` checks the status of that exit, as before. No test in the project shows the delay. In one run of the finder's script the process ended within 0.4 s of its message.
