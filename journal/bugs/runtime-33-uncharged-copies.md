# runtime-33: concurrent statements with very long values filled the heap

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

Those failures were not traced. From reading the code, a quota's charge makes nobody wait, and a short query that had grown got a permit for 0 bytes of state.
So several such queries still ran at once. After the bounds of [runtime-707](runtime-707-unbounded-running-queries.md), the test passed in ten runs of ten, but 2 of 48 exports still failed on heaps of 300 MB.

**Fix.** Each query thread could allocate such a page before anything counted it, and a coordinator could receive one from every holder. So a scan now stops before it reads a page above 1/16 of the pool and 8 MiB.
The query starts again with permits on its workers, the coordinator included, which add four times the page's size, up to half of the pool. The permits that [runtime-900](runtime-900-burst-on-the-holders-of-one-file.md) sizes were not enough: they come after the allocation.

| 48 exports in 24 sessions, heaps of 300 MB, one run each | Failed | Total, s | Collections, s |
|---|--:|--:|--:|
| Before | 2 | 29.2 | 20.8 |
| After | 0 | 11.9 | 7.0 |

**Cost.** Such a query always restarts once, also on an idle cluster and however late it meets the page, and can then wait for large queries. That includes other programs' files with such pages.
The same holds for a computed row of that size, so an aggregation that ends in one runs twice.

**The remainders.** With `max_query_attempts = 1`, 23 of the 48 exports still failed on heaps of 400 MB, and 40 on 300 MB. Those queries now restart too ([runtime-900](runtime-900-burst-on-the-holders-of-one-file.md)).
A computed value passes no page, so `ExchangeOutput` applies the same limit to the batch that it is about to encode. No failure of that case was reproduced: 288 exports of `repeat` and `string_agg` passed on two and three workers, since functions and aggregates charge their results.
But two queries could each send such a value under a permit for none.

**Test.** `LongValueTest` has the original 48 exports on two workers with 8 threads, also without retries and with a computed value. `SessionHeapTest.secondQueryOfALongValueWaitsForMemory` checks that one of two queries waits; each of its cases failed without its limit.
They replace a known-bug test that required a spool to charge its unwritten copy, which the failed attempt above had shown to change nothing.
