# operations-66: `node remove` gave up during a slow copy

**Found by** the model that fixed [operations-36](operations-36-handover-timeout-ignores-volume.md).

**Symptom.** With a `repair-rate` below 5 MiB/s, or a large dropped or temporary table, the command failed with "has handed over no file", while the handover went on.

**Cause.** The command has only SQL, which showed neither `repair-rate` nor the files of an undo or of other sessions.

**Fix.** Before it gives up, the command calls `system.estimate_handover`, which returns the volume of all these files and the lowest rate of the workers that answer. With a worker of an earlier release, it uses `system.files` as before.
A column of `system.nodes` was rejected, since stored views depend on the columns of system tables.

**Tests.** In `HandoverTimeoutTest`, `coversTheCopyAtALowRepairRate` and `coversDroppedTablesAndTheTemporaryTablesOfOtherSessions` failed without the fix.
On four workers with one file of 3.2 MB and a rate of 4 KiB/s, the command of `6b86ebf` gave up after 10 minutes, and the new one succeeded after 13.

**Cost.** One procedure and two optional fields. At a low rate, a handover that is stuck is reported later.
