# operations-871: a corrupt metadata file made a statement hang in the fence

**Found by** a model developer, with the test of operations-709.

**Symptom.** After a worker's metadata pack had been overwritten, its next query had not ended after 13 minutes, although the worker had replaced the file within a second.

**Cause.** The fence read a corrupt blob while it started a round, before the request had its timeout. The round also kept counting as running, so by the code eight such failures would have stopped all reads of that worker.

**Fix.** The timeout is set first. A corrupt blob fails the round, which is repeated like any other.

**Test.** `MetadataDiskTest.queryWaitsForTheCopyOfACorruptFile`, which hung before the fix.

**Cost.** None.
