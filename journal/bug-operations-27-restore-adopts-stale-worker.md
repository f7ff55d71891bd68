# operations-27: a restore adopts metadata whose files are deleted (open)

**Found by** a model tester of recovery, also on 6b86ebf. A worker had been stopped while a table was rewritten. After a restore, its
metadata took precedence over the backup, and the table failed with XX001.

**Cause.** `LogVerifier` adopts the most advanced state. Nothing checks that its files exist.

**Not attempted.** That state has commits that the backup lacks, so the choice may have to be the operator's.

**Test.** `SameClusterRestoreTest`, marked as expected to fail. It deletes the files itself, on one worker.
