# operations-1842: a catalog replica with a blocked disk did not exit after SIGTERM

**Found by** a model tester of the operator's tools, as a lead. A model developer reproduced it.

**Symptom.** It still ran 60 s after the signal.

**Cause.** The timeout of [operations-1162](operations-1162-blocked-worker-does-not-exit.md) applied only to workers, and the stop of the log waits for its writes.

**Fix.** The shutdown hook of a catalog replica or the health service waits for 15 s.

**Test.** `BlockedStorageTest.catalogReplicaWithABlockedDiskExitsAfterSigterm` failed before the fix.

**Cost.** A stop that is only slow ends like a crash after that time.
