# commit-707: after an `OutOfMemoryError`, the members of a shared commit committed again

**Found by** two model testers who read the code. One confirmed it with an error that a debugger injected.

**Symptom.** Rows were doubled, and all inserts were acknowledged.

**Cause.** Whether a commit had been sent was inferred from the session's write statements, of which a batch has none. The error so counted as one without effect.

**Fix.** The batch uses its own state. Once it has begun to send, a local failure ends every member with 40003.

**Test.** `AppendBatchTest` injects three kinds of failure before and after the send. Those after it failed before the fix.

**Cost.** None.
