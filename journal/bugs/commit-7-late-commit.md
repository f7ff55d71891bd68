# commit-7: a commit that had ended with 40003 was applied after later writes

**Found by** a model tester with a history checker.

**Symptom.** A worker lost its links to the catalog for 36 s during a `TRUNCATE`, which ended with 40003. The client checked the data, as the hint
said, repeated the statement and loaded new rows. At 57 s TCP retransmitted the first commit from a closed socket, and the table became empty.

**Cause.** The catalog applied a commit of any age.

**Fix.** A commit carries its deadline as a time of the leader's monotonic clock.

| Option | Why not, or why |
|---|---|
| Reset the connection, or abort the write | The abort crosses the same broken link |
| Append commits only in the order of their admission | It needs no clock, but one slow link or bulk commit would delay or starve the others |
| An admission before every commit, which the leader remembers | A round trip for every commit, and state in the leader |
| **The worker converts its deadline with a reading of the leader's clock** | Chosen. Every response has a reading, and one below 1 s of age is used again |

The reading was taken before it arrived, so the converted deadline is never late; 1% of the interval is subtracted for the clocks' rates.
A random id ties it to one process. The leader tests it in Ratis's `preAppendTransaction`, under the lock that orders the log, so that
no pause between the test and the append lets a later write overtake. The same test keeps a commit out of a later, unverified term.
An entry that is in the log may still commit after the error, but only before every later entry. The hint and the documents now say so.

**Limits.** A machine whose monotonic clock stops, as in some suspensions of a virtual machine, extends the deadline by that time. A client whose
connection is lost learns that before the deadline. Both the worker and the leader must have this release.

**Test.** `CommitOutcomeSimulationTest`, which finds a late commit with the earlier behavior (`COMMIT_EXPIRES` disabled), and
`LeadershipTest.commitEntersTheLogOnlyBeforeItsDeadline` on Ratis.

**Original script.** `abandoned_commit_is_applied_after_later_writes.py` exits with 0.

**Cost.** One more round trip, without an fsync, for a commit whose worker has had no response from the leader for 1 s. New optional fields in
the protocol; the replay ignores them.
