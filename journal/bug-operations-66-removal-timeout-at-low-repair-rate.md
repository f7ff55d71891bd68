# operations-66: `node remove` can give up during a slow copy

**Found by** the model that fixed [operations-36](bug-operations-36-handover-timeout-ignores-volume.md).

**Symptom.** With a `repair-rate` below 5 MiB/s, or a large dropped table, the command can fail with "has handed over no file". The handover goes on, and a repeated command completes it.

**Cause.** The command has only SQL, which shows neither `repair-rate` nor the files of an undo.

**Not fixed.** Copied bytes are no sign of progress: a move that is stuck verifies its files again in each attempt, and other repairs count too. Without a timeout, a stuck handover would hang a script.
Showing the rate and the volume needs a new SQL interface.

**Test.** `HandoverTimeoutTest.coversTheCopyAtALowRepairRate`, a `@KnownBug`.
