# operations-1024: a failing collector delayed the log records of all workers

**Found by** a model reader of the fixes of 0.6. It was reproduced only by its test.

**Symptom.** No records were loaded for the rest of that worker's turn, up to 5 minutes.

**Cause.** Turns follow only the clock.

**Fix.** After a failed round the collector asks a random other worker to run one. Concurrent rounds were already safe.

**Test.** `SystemLogServiceTest`, which failed before the fix.

**Cost.** One further round after each failure. A worker of 0.5 ignores the new field, and loads only the sender's records.
