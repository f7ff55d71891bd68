# The cache of external files

**Problem.** A store takes tens of milliseconds per request. Dashboards should not wait for it, and one large scan must not take their cached data.

| Unit | Outcome |
|---|---|
| Whole files, or one sparse file each | Rejected. A scan of all columns would inflate the files that a dashboard reads two columns of |
| Fixed blocks | Rejected. Large ones download the neighboring columns, and small ones need too large an index |
| The ranges that scans plan, up to 4 MiB, as one file each | Chosen. Eviction is an unlink, and a restart lists the names |

The rejected ones were not built. Every download streams to the disk and is pinned until its readers finish, so there is one read path and no buffer to charge.
A range that is not admitted is deleted right after its use.

**Admission** is Caffeine's W-TinyLFU, with one access per query. The first test showed a scan evicting the whole dashboard: Caffeine ignores hits until a cache
is half full, unless it has an initial capacity. A hit of a footer on the heap counts as a use of its ranges, which would otherwise be [evicted](bugs/lake-483-footers-leave-the-disk-cache.md).

**Assignment.** The chooser of replicas follows small differences of load, which would spread each file over three caches. `CacheHolders` takes the first rendezvous worker
that has room in its share. After four rounds of TPC-H, three workers held 2.6 GB of 3.2 GB of files.

## Measurements

Cores 20 to 23 of a shared machine with 32 cores. The scripts were not kept in the project.

**Cached.** TPC-H at scale factor 10 as DuckDB wrote it, imported and as `file://` tables, on three workers with 3 GB heaps, without the query cache.
Each query alternated between both for four rounds, with equal results; the best of the last three counts. The load average was about 75 to 106.

| | Native | External |
|---|---|---|
| Elapsed, sum of 22 | 12.38 s | 12.86 s |
| Processor time | 38.4 s | 40.9 s |
| The worst, queries 9 and 20 | 1.19 and 0.57 s | 1.47 and 0.74 s |

Their plans were not compared; the missing distinct counts are the first suspect.

**Cold.** 1.1 GB of `lineitem` in MinIO, behind a proxy that delays each request by 20 ms, both on one core. One worker had the other three, and a cache of 1 KiB.
The store's bandwidth is that of 32 threads which fetch ranges of 8 MiB and discard them. All values are MB/s.

| Load average | Store | `max` of all 16 columns | Query 6 |
|---|---|---|---|
| 110, new JVM | 370, 467, 609, 629 | 186, 242, 286, 316 | 186, 203, 200, 252 |
| 68 | Not measured | 707, 597, 578, 479 | 353, 292, 273, 282 |
| 86, new JVM | 465, 628, 610, 709 | 224, 290, 442, 448 | 280, 305, 315, 337 |
| 75 | 531, 683, 744, 708 | 448, 508, 370, 481 | 291, 337, 288, 293 |

In the last row the wide scan reaches 67% of the store, and uses 6.2 s of processor time in 2.4 s on three cores, about 60% of it in query threads. So the processors bound it.
Query 6 reaches 42%. It lasts 0.8 s, with requests of 0.8 MB in dependent rounds, and its limit was not isolated. Up to 5% of the requests were hedged, because a saturated store is slow for all of them.

### Narrow cold scans

**The limit** was the store's cost per request. With the same setup and a new delay proxy, a plain client got 830 MB/s for ranges of 8 MiB, 580 for 2.1 MB, 340 for 0.8 MB and 120 for 0.2 MB.
Query 6 sent 331 requests for 128 row groups, and got 330 MB/s.

| Change | Requests | Downloaded | Time, one run each |
|---|---|---|---|
| None | 331 | 241 MB | 0.73 s |
| Gaps of up to 1 MiB are read over, as long as they total a quarter of the requested bytes | 254 | 267 MB | 0.70 s |
| Also no probe of the filter's columns unless it can save 1 MiB per request, and no download of a gap alone | 128 | 266 MB | 0.51 s |

The last two were not measured apart. A fixed gap of 1 MiB was not built, since it could multiply the cached bytes of two small columns by ten.

Three alternating runs, each in a new JVM after 30 queries, at load averages of 30 to 99. Values are medians, and MB/s count the 241 MB that query 6 needs.

| | 1 | 2 | 3 |
|---|---|---|---|
| The store, MB/s | 938 | 873 | 932 |
| Query 6 before | 287, 31% | 349, 40% | 301, 32% |
| Query 6 after | 536, 57% | 430, 49% | 524, 56% |
| All columns before | 368, 39% | 472, 54% | 439, 47% |
| All columns after, with the same 352 requests | 562, 60% | 397, 45% | 499, 54% |

During query 6 the store's core is now 82 to 93% busy. The wide scan keeps the worker's three cores 93 to 95% busy, so it varies with the machine's load.
Reaching 90% would need requests that span row groups, and so the columns between them, and more cores.

### Cached, over S3

One worker with four cores and an 8 GB heap read the same files as native tables and through a minimal S3 server, alternating for each query, with equal results. The load average was about 41.

| Round, after two | Native | External |
|---|---|---|
| 3 | 16.31 s | 15.24 s |
| 4 | 15.77 s | 14.94 s |
| 5 | 15.83 s | 14.89 s |

The difference is query 9, with 2.60 s against 1.49 s; its plans were not compared. The worst ratio is that of query 16, with 0.16 s against 0.19 s.

### On an idle machine

`bin/benchmark external-scans` replaces the scripts. Its first version ran the proxy in the benchmark's JVM, on the worker's three cores, and gave 37 to 44% of 781 to 986 MB/s at a load average of 68.
As in the runs above, the proxy now shares the store's core. That frees the worker's cores, and also lowers the store's bandwidth: 51 to 85% of 520 to 742 MB/s on the same busy machine.
So the share depends on the cores of both sides. The scan code did not change.

On an idle 32-core AMD EPYC, in percent of the store's bandwidth, each run in a new JVM after three warm-up scans:

| Worker's cores | Commit | All columns | Query 6 |
|---|---|---|---|
| 3 | `aa4a8a75` | 79, 66, 64; 70, 75, 66; 73, 74, 74 | 61, 54, 59; 63, 59, 55; 65, 63, 72 |
| 8 | `aa4a8a75` | 74, 74, 92; 65, 73, 71; 68, 71, 77 | 65, 58, 62; 63, 57, 58; 65, 61, 46 |
| 8 | `aa4a8a75` and later changes elsewhere | 72, 72, 72; 76, 78, 71; 86, 66, 73 | 59, 64, 64; 56, 55, 54; 48, 64, 71 |

The median of each run is at least 55%, but two of the 54 scans are below 50%. The store's own bandwidth varied from 500 to 784 MB/s.
The wide scan uses about 3 cores: 55% in query threads, half of that for Snappy, and 21% for downloads, of which the writes to the cache are the largest part.
Snappy's decoder is level with the native library on text, and faster on numbers, so no cheap gain was found.

Cached, the 22 queries took 6.4 to 7.7 s against 6.6 to 8.2 s on native tables: 0.93 to 0.97 in nine rounds. The first version of that comparison failed in the query with
parts and their values (11), whose `ORDER BY` leaves ties. It now compares sorted values.
