# operations-707: the read of a spooled result on a blocked disk ignored a cancel

**Found by** a model reviewer, as the stated limit of [runtime-29](runtime-29-own-blocked-disk.md).

**Symptom.** A `FETCH` with a `statement_timeout` of 2 s had not ended after 25 s. Enough such sessions hold the carriers of all connections.

**Cause.** The session's virtual thread read the spool file itself.

**Fix.** The reads of a result run on the pool `spool-read`, under the spool's watchdog. The session checks for cancellation while it waits. The retry of a `COPY` still reads its input directly; a first version changed that too, and failed `SlowFileCallTest`.

**Cost.** One handover between threads per spooled batch. Not measured.

**Test.** `BlockedStorageTest.statementsDoNotWaitForAnOnlyDisk`.
