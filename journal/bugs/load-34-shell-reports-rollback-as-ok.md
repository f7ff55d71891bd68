# load-34: the shell printed OK for a `COMMIT` that rolled back

**Found by** a model tester of the drivers. `6b86ebf` has the defect too.

**Symptom.** After an error in a transaction block, `COMMIT` printed the same as after a real commit, and the block's rows were gone.

**Cause.** The server answers with the tag `ROLLBACK`, as PostgreSQL does, and the shell prints no tags.

**Fix.** The shell reports an error for a `COMMIT` or `END` of a failed transaction. Scripts stop at the first error, and were not affected.

**Test.** `SqlShellTest.theInteractiveShellReportsACommitThatRolledBack`, which failed before the fix. The tester's script passes.

**Cost.** None.
