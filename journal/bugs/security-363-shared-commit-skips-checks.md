# security-363: a shared commit skipped the checks of its members

It came with shared commits, and was in no release.

**Symptom.** A role began several transactions with one buffered upsert each, and committed them together after a `REVOKE` or a new row policy.
The first failed. The others shared a commit, succeeded, and changed rows that were hidden by then: assigning the policy's column made those rows readable.
Likewise, a shared insert missed the 40001 for a skipped object or for swapped column names. And an upsert whose client had just disconnected overwrote
that client's later write, in 1 of 30 attempts on a loaded machine.

**Cause.** The batch's internal session took only the members' rows. It ran as the administrator with an empty read set, and its channel kept the default of
`mayHaveDisconnected`, so it always got the lease of a short write.

**Fix.** A batch of upserts has one login role and runs as that role, so it passes the same code as a sole commit. A transaction with a read set commits by itself.
The channel asks every member. Merging the members' read sets would let more transactions share, but policies are checked when the scan is planned, which happens once for a batch.

**Test.** Five cases of `SharedCommitTest`, and `MemberChannelsTest`, failed before the fix.
