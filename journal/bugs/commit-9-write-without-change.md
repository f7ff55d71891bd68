# commit-9: a write that changed nothing skipped the witnesses

**Found by** a model tester of histories. Behind a partition, a `DELETE` ended with 40003. Its repetition found no row and succeeded,
while workers on the other side still returned the row.

**Cause.** A transaction without changes sent no commit, although what it saw could be a commit that the witnesses lacked.

**Fix.** A transaction with any write statement commits, unless all of them concerned temporary relations. An empty request makes the
catalog wait for the witnesses, and takes no metadata version. Its labels are recorded too.

**Test.** `SessionVisibilityTest.writeThatChangesNothingIsAcknowledgedOnlyByTheCatalog` failed before the fix.
`repeated_sync_write_is_acknowledged_before_visible.py` passes.

**Cost.** Such a write takes the time of a commit, and fails while the catalog or the witnesses are unreachable.
