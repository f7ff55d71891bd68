# runtime-711: a worker with a full heap neither exited nor recovered

**Found by** a model tester of load.

**Symptom.** In five scripts the worker collected garbage on all processors for minutes, so no supervisor restarted it.

**Cause.** The collectors raise no error while each collection frees a little, and a statement catches the error that they do raise.

**Fix.** `HeapWatchdog` ends a node once full collections have taken 80% of 20 s, in at least ten collections, so a single pause or a frozen process does not count.

The first version exited through the logger, which took a further 20 s on that worker. It now writes a prepared line and halts.

**Cost.** A worker that might have recovered later loses its sessions. The watchdog wakes every 2 s.

**Test.** `FatalErrorsTest`: the fault `FULL_HEAP`, and `aLongPauseOrShortBurstsOfCollectionsAreNoFullHeap`. It also ended a real worker whose heap [runtime-714](runtime-714-long-join-chains.md) had filled.
