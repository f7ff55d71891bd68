# commit-1560: a pipelining client that closed after its first commit was not checked again

**Found by** a model tester of the fix of [commit-1240](commit-1240-terminate-delays-each-commit.md), which had caused it. No release has it.

**Symptom.** A client sent two writes and Terminate, read the first result and closed. Its `CREATE POLICY` took effect after a later `DROP POLICY IF EXISTS`.

**Cause.** A client that had passed the check for a pending close counted as reading for good.

**Fix.** Each later check awaits the acknowledgement of one probe, which a closed socket answers with a reset. Only the five further probes for relays are omitted.

**Test.** `PendingCloseTest.closeAfterAnAcceptedCheckIsDetected` failed before the fix.

**Cost.** 20 ms for each delayed commit of a client that has sent Terminate or closed its output. Behind a relay, which may absorb that probe, the window stays at 1 s for such a client's later commits.
