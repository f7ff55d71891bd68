# commit-1027: a probe that waited for a full socket kept its locks

**Found by** a model reader of the fixes of 0.6. It was reproduced only by its test.

**Symptom.** If a client had stopped reading, and the probe before its commit found the socket full, the transaction kept its locks beyond `idle_lock_timeout`.

**Cause.** Only the wait of an ordinary write counted as idle time; see [commit-801](commit-801-silent-client-keeps-locks.md).

**Fix.** The wait of a probe counts too. A timeout of its own would have failed the commit of a slow client for which nobody waits.

**Test.** `WireChannelTest.probeThatWaitsForAFullSocketCountsAsIdleTime`, which failed before the fix.

**Cost.** None.
