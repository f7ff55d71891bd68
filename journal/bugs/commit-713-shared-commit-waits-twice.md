# commit-713: a shared commit started the 14.5 s again

**Found by** a model tester of the core under faults.

**Symptom.** With two outages of the catalog in one statement, the members of a batch failed after 21 s.

**Cause.** The batch counted only its own age, and its wait was not charged to members that then committed alone.

**Fix.** A batch starts with the longest wait of its members, and adds its own to each. A statement that has waited over 1 s does not join one, so that it cannot use up the time of the others. The fence after a key lock now counts too.

**Test.** `AppendBatchTest`: `batchHasTheLeastRemainingTimeOfItsMembers` and `membersCommitAloneAfterARejectionWithinTheirRemainingTime`. Both failed before the fix.

**Cost.** Inserts that have met an outage commit one by one.
