# runtime-1841: loads of a struct with tens of thousands of fields fill a small heap

**Found by** a model developer, from the remainder of [runtime-1543](runtime-1543-many-struct-fields-fill-heap.md).

**Symptom.** Each case ran once, with 30 NULL values per statement, on one worker with a heap of 600 MB.

| Work | Fields | Worker |
|---|--:|---|
| 40 concurrent Parquet `COPY`, or 40 `IMPORT FILES` | 18,000 | Serves |
| One of either | 99,000 | Serves |
| 40 of either | 99,000 | Exits with status 3 |
| One `INSERT` at a time, into four tables in turn, without compaction | 99,000 each | Exits at the fifth |
| Compaction of one table | 45,000 and 75,000 | Serves, and merges |

**Cause, from the code.** Outside a scan, the readers of a column (1.7 KB per field) are not charged, nor is a footer once it has been parsed. The case of `INSERT` was not traced. A histogram during it showed 14 type objects per field, and the Thrift objects of two footers.

**Traced.** With 99,200 fields and 600 MB, one run each. Twelve `INSERT`s, one at a time, left 174 MB in the heap, and 15 copies of the type: each decoded version of a table or plan has its own.
Forty concurrent `INSERT`s ended the worker too, since a write's estimate counted columns and not leaves.

**Fix.**

| Step | Result |
|---|---|
| `ValueCodec.decodeType` interns large types | 30 MB after the twelve `INSERT`s |
| A write's estimate has 3 KiB per leaf beyond 2,000, which also covers its fragments on other workers. Imports and streamed uploads wait for `WideLoads`, a share of the heap | 12 concurrent statements of each kind pass. 40 of mixed kinds still ended the worker, since the two limits admit one each |
| Every write on its coordinator, and every merge, also waits for `WideLoads` | 40 of mixed kinds still ended it. The requests of 13 waiting imports held 101 MB of encoded types |
| An import also waits on its coordinator, before it builds its requests | The worker served for the 300 s of the run, with at most 372 MB in the sampled histograms. It had ended over 25 of the 40, at about 10 s each on three shared cores |

The permit is taken before a query's permits, and its holder waits for no lock, so there is no cycle. A Parquet `COPY` whose leaves exceed `max_query_memory` fails with 53200, like a scan.

**Cost.** Tables of up to 2,000 leaves take no permit. Where the budget admits one wide write, a long one, or an upload of over 64 MiB whose client stalls, delays the other wide writes and the worker's merges.

**Left.** Scans and exports of such a table, and fragments of other coordinators' writes, count in the query pool and not in `WideLoads`. They were not tried beside an import.

**Tests.** `UploadMemoryTest`. Before the fix, its worker exited under twelve statements of each of the three kinds; the test now mixes them.
