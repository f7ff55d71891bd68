# operations-707: the read of a spooled result on a blocked disk ignored a cancel

**Found by** a model reviewer, as the stated limit of [runtime-29](runtime-29-own-blocked-disk.md).

**Symptom.** A `FETCH` with a `statement_timeout` of 2 s had not ended after 25 s. Enough such sessions hold the carriers of all connections.

**Cause.** The session's virtual thread read the spool file itself.

**Fix.** Reads run on the pool `spool-read`, under the spool's watchdog. The session checks for cancellation while it waits.

**Cost.** One handover between threads per spooled batch. Not measured.

**Test.** `BlockedStorageTest.statementsDoNotWaitForAnOnlyDisk`.
