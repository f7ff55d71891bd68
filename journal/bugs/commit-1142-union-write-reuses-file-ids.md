# commit-1142: a large write from `UNION ALL` or `ROLLUP` gave two files one id

**Found by** a model tester of clients.

**Symptom.** `INSERT ... SELECT ... UNION ALL SELECT 0` was acknowledged, but one of its files had replaced another on all disks, and every scan failed with XX001. It needed an estimate of 64 MiB, whatever the real size. Release 0.5 has it too.

**Cause.** Such a plan has a `Write` on each branch, so one worker runs several. Each created its own `FileIdRange` from the bounds in the node's `WriteContext`.

**Fix.** `WriteContext` holds the `FileIdRange`, and `HostedAttempt` creates one for all of its fragments. The coordinator also fails a write whose files repeat an id, which protects it from workers of 0.5. The other users of `FileIdRange` each open a write of their own. The catalog got no new check, since it replays the requests of 0.5.

**Cost.** During a rolling upgrade such a statement can fail with 0A000. A coordinator of 0.5 still commits it.

**Test.** `DefinitionTest.severalWritesOfOneStatementUseDistinctFileIds`, which failed with XX001 before.
