# runtime-33: concurrent statements with very long values can fill the heap (open)

**Found by** a model developer, as the remainder of [runtime-3](bug-runtime-3-uncharged-session-memory.md).

**Symptom.** One of 16 concurrent `COPY ... TO STDOUT (FORMAT csv)` of a value of 22 MB failed with 53200 and "Java heap space", on two workers with heaps of 512 MiB.
It should have waited for memory. No worker exited, and no answer was wrong.

**What held.** With such values and 16 sessions, 11 expressions, an insert, a join, a sort, a window, two aggregations and a Parquet export gave a result, a timeout or the 53200 of a budget.
Functions charge their copies through `EvaluationBudget`, and a fragment that finds the heap full is restarted.

**Cause, from reading the code.** The copies that scans and exchanges make of one value are outside the pool, and `SendReservation` charges an estimate of four copies.
A session that meets a full heap while it sends rows cannot be restarted.

**Trace.** One heap dump of the coordinator, at its first `OutOfMemoryError` with 24 sessions and a heap of 400 MiB, held 16 copies of the value. None belonged to a sending session.

| Holder | Copies |
|---|--:|
| Encoded batches that `ResultSpool` has not yet written | 8 |
| The `toByteArray` of `ResultSpool.writeExtent`, one per writer thread | 4 |
| Pages in `PageReader.readBody` | 2 |
| Decoded batches of running fragments | 2 |

**Not attempted.** Charging each copy touches every operator and codec.

**Test.** `KnownOverloadBugsTest.concurrentExportsOfALongValueWaitForMemory`, marked as intermittent. In its one run it failed at the stated assertion, with
"GC overhead limit exceeded". A first version, with one worker, 512 MiB and 16 sessions, passed.
