# operations-705: repair onto an only, blocked disk stopped `/health`

**Found by** a model tester of the operator's tools.

**Symptom.** Neither `/health` nor `/metrics` answered.

**Cause.** An only disk ran its calls on the calling thread, so 32 downloads on virtual threads held every carrier.

**Fix.** Every disk has a threaded executor. A call or queued read that is late starts a probe, and fails after 30 s if the disk counts as blocked. New calls are refused once 64 abandoned ones are stuck.
Refusing all calls of a blocked only disk was the simpler option. But a frozen file system still serves reads, and every query that needs a deletion vector would then have failed.

**Cost.** Each file call of a worker with one disk passes to another thread. Not measured by itself.

**Test.** `DiskSetTest.anOnlyDiskRunsCallsOnOtherThreadsAndFailsThoseThatAreBlocked`. It was written after the fix; the direct executor cannot pass its first assertion.
