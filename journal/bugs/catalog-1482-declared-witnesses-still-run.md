# catalog-1482: witnesses that were declared powered off, but run, serve stale reads (open)

**Found by** a model reviewer of the promises.

**What was fixed earlier.** The [history checker's notes](../history-checker.md) have declared witnesses that return with an old catalog disk, and serve without a write. The standby workers have closed that since:
such witnesses wait for the nodes that would hold a declaration. A test that expected that failure passed, and is now `OverrideSimulationTest.allFormerWitnessesWaitWithAnOldDiskOfTheOnlyReplica`.

**What remains.** The declaration is false: the witnesses keep running behind a partition. Their clients' reads miss the commits since the declaration, until the partition ends. Nothing is lost.

**Why no fix exists.**

| | Run A | Run B |
|---|---|---|
| The catalog and the third worker | Freeze | Are cut off, get the declaration, and acknowledge a commit |
| Two of three witnesses | Same state and messages | Same state and messages |
| What is promised | Reads work (P5) | No read misses the commit (P2) |

`IndistinguishableRunsTest.isolatedWitnessesCannotTellThatTheyWereDeclaredPoweredOff` runs both, and finds equal versions, rows and counts of messages on the witnesses' side.
The catalog's side gets no message from them whether they run or not, so it cannot check the declaration either. It could only refuse every one, and a cluster that has really lost those machines would need new ones under their names.
[witness-removal.md](../witness-removal.md) has the other options.

**Test.** `KnownRecoveryBugsTest.runningWitnessesThatWereDeclaredPoweredOffMissNoCommit`, an expected failure.
