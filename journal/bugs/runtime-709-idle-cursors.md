# runtime-709: partly read cursors filled the heap

**Found by** a model tester of load.

**Symptom.** The 267th session with a partly read cursor met a full heap of 600 MB.

**Cause.** `RowSource` kept the decoded batch until its last row was read, outside every quota.

**Fix.** A cursor keeps only the index of its slice. The spool caches the last decoded slice if the quota `results` has room, so that small fetches do not decode it again. The plan of a portal that is bound and not executed counts toward `sessions`.

**Cost.** While that quota is full, each fetch reads and decodes one slice.

**Test.** `SessionHeapTest.partlyReadCursorsHoldOnlyChargedMemory`, which fails on 0.5. The original script exits with 0, also with 2 GB and 990 sessions.
