# catalog-1481: reads fail while the catalog and 3 of 5 witnesses are down (open)

**Found by** a model reviewer of the promises. The guarantees stated it as a limit of P5.

**Symptom.** Reads fail with 57P03, unless `allow_stale_reads` is on.

**Why no fix exists.** A sync commit is acknowledged once the catalog and three of five witnesses have it, so that writes survive the loss of two.

| | Run A | Run B |
|---|---|---|
| The catalog and three witnesses | Freeze | Are cut off, and acknowledge a commit |
| The other two witnesses | Same state and messages | Same state and messages |
| What is promised | Reads work (P5) | No read misses the commit (P2) |

`IndistinguishableRunsTest.twoOfFiveWitnessesCannotTellAnOutageFromAPartitionWithAnAcknowledgedCommit` runs both. It finds equal versions, rows and counts of messages by sender and type on the side of the two.
So a rule that answers in run A gives a stale answer in run B. A commit on four witnesses would let two read, but two lost witnesses would then stop writes, and one remaining witness would have the same problem.
A lease would let the two read only until it expires, and would delay each commit that misses a holder until then.

**Test.** `KnownRecoveryBugsTest.twoOfFiveWitnessesReadWithoutTheCatalog`, an expected failure.
