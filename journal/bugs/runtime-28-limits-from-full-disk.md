# runtime-28: a worker that started on a full disk kept refusing `COPY`

**Found by** a model tester of recorded histories.

**Symptom.** After a restart with 400 kB free, `COPY` and large results failed with 54000 and "spool-limit of 0 MiB", also once 2 GB were free.

**Cause.** The defaults of `spool-limit` and `spill-limit` were computed once, from the free space at startup.

**Fix.** `DiskLimit` measures the free space again whenever a default limit is reached, and takes the larger value. It never lowers a limit, which could
refuse work that ran before.

**Test.** `DiskLimitTest`, which fails if the limit is not measured again.

**Original script.** It exits with 0.

**Cost.** One `statvfs` call for each refusal.
