# runtime-33: concurrent statements with very long values can fill the heap (open)

**Found by** a model developer, as the remainder of [runtime-3](runtime-3-uncharged-session-memory.md).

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

**A failed attempt.** It charged the unwritten batches to the quota `results`, wrote them in chunks of 1 MiB without the full copy, and kept the newline after a long value
from doubling an `OutputBuffer`. Still 8 of 360 exports failed with "Java heap space", in four of five runs; the one run without the change had 1 of 72. It was not kept.

Those failures were not traced. From reading the code, a quota's charge makes nobody wait, and a short query that has grown gets a permit for 0 bytes of state
(`PermitServer.admitGrownQuery`). So several such queries still run at once, and their copies can fill the heap while a session sends. Sizing that permit by the
query's largest batch remains to be tried.

**After the bounds of [runtime-707](runtime-707-unbounded-running-queries.md).** The test passed in ten runs of ten, nine of them on four cores. Those bounds make a query wait for its unwritten batches, but the copies
in scans and exchanges are still uncharged, and the earlier code was not run on the same cores. So this stays open.

**Test.** `KnownOverloadBugsTest.concurrentExportsOfALongValueWaitForMemory`, marked as intermittent. In its one run it failed at the stated assertion, with
"GC overhead limit exceeded". A first version, with one worker, 512 MiB and 16 sessions, passed.
