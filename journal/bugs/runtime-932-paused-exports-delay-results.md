# runtime-932: two paused Parquet exports delayed a small one of their role

**Found by** a model tester of the fix of [runtime-708](runtime-708-slow-readers.md). No release has this bug.

**Symptom.** An export of 350 kB waited for two clients that had stopped reading.

**Cause.** Their row groups held half of the quota `senders`.

**Fix.** That of [runtime-931](runtime-931-lock-waiters-delay-reads.md).

**Cost.** A further large export of that role still waits for the paused ones.

**Test.** The same test. The tester confirmed that its script passes.
