# security-841: a full disk discarded the records of the system logs

**Found by** a model tester of operator tools.

**Symptom.** With a worker's disk full for 10 s, 9 logins and denials never appeared.

**Cause.** The recorder took the records from its queue before it stored them, and an `IOException` dropped them.

**Fix.** A segment stays in memory until the disk takes it, and the collector reads it from there. Such segments take at most 1/32 of the heap; further records are dropped and counted.

**Test.** `LogRecorderTest`, which fails on 0.5. The original script exits with 0.
