# runtime-710: the queue of a resource group filled the heap

**Found by** a model tester of load.

**Symptom.** 600 queued statements with `IN` lists of 60 KB left the worker dead.

**Cause.** No text below 64 KiB was charged, and no plan. A short text that names a wide view held 3.3 MB.

**Fix.** A statement is charged from an estimate of 64 KiB: for its text, for the text of each view, policy and function before it is parsed, and per column and expression as the plan grows. One role or group gets about half of the quota, so others keep working ([session-memory.md](../session-memory.md)).

The first version charged a view only as its expressions were bound. A statement that then waited held the whole syntax tree uncharged, 280 to 400 KB per session, which the fourth case showed.

**Cost.** A statement that waits before its text is parsed is not listed in `system.queries`, and does not count toward `max_queued_queries`.

**Test.** `SessionHeapTest.queuedStatementsAreChargedAndDelayNoOtherRole`. Three of its four cases fail on 0.5. The original script exits with 0, also with 2 GB and 990 sessions.
