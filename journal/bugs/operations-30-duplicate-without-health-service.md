# operations-30: a duplicate worker name was accepted while the health service was down

**Found by** a model that read the fix of [operations-8](operations-8-duplicate-worker-name.md).

**Symptom.** The second process served clients. By the code, the catalog also counted its confirmations for a witness whose polls went to the first
process, which allows a stale read, and took it for a restart, which aborts the first one's open writes.

**Cause.** Only the health service compared addresses. The catalog kept the last report of each name.

**Fix.** A catalog replica ignores a report from a process that no peer knows, if it has that name at another address. If the process at that address
still reports, it tells the newcomer to halt. Otherwise the newcomer waits for the health service.

**Test.** `OperatorMistakeTest.aDuplicateHaltsWhileTheHealthServiceIsDown`. Without the fix the duplicate's `/health` answered 200.

**Cost.** A new one-way message. A worker that moves to another address gets no metadata until the health service is back, unless the catalog has restarted.
