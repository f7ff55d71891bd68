# commit-1425: after its batch had failed, an insert reported 40003 for a commit that was never sent

**Found by** `CommitFailureTest`, which a model developer wrote to inject each failure into each step of a commit, alone and in a batch.

**Symptom.** An `OutOfMemoryError` while the rows were written gave 53200 alone, and 40003 in a batch. Nothing had been committed.

**Cause.** A member marks its commit as possibly sent when it joins. The mark stayed when the batch failed without effect, and the member began to commit by itself.

**Fix.** That outcome reverts the mark. No release has the defect.

**Test.** That one of the 22 cases failed before the fix.

**Cost.** None.
