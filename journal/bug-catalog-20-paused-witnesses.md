# catalog-20: a short pause stopped all reads while the catalog and one witness were down

**Found by** a model tester of the core.

**Symptom.** The catalog and one of five witnesses were killed, and the four others were paused for 4 s. Every read then failed until one of the killed nodes returned.

**Cause.** Witnesses that were all paused may have been declared powered off by mistake, so the fence waited for every silent witness.

**Fix.** An override now needs a [quorum](bug-catalog-3-override-hides-write.md) of known workers. The fence also asks the standbys, and waits only if the silent workers could be such a quorum.

**What is left.** With two or three workers, one silent worker is a quorum. The paused workers get the same messages whether or not an operator has replaced them, so reads still fail.
Dropping the protection would turn an operator's mistake about a frozen worker into stale reads. `KnownRecoveryBugsTest` shows it for two workers.

**Test.** Two scenarios of `RecoverySimulationTest`, with 5 and 8 workers. Both failed before the fix. A third has two silent witnesses of five.

**Original script.** `paused_witnesses_stop_reads.py` exits with 0 for five workers. Its default of two workers is the remaining limit, and was not run again.

**Cost.** Up to ten more polls per query, for the second after a pause.
