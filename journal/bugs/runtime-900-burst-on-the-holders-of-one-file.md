# runtime-900: a burst through many coordinators filled the heaps of a file's holders

**Found by** a model developer, while checking the fix of [runtime-707](runtime-707-unbounded-running-queries.md).

**Symptom.** 980 sessions on seven workers with heaps of 600 MB each read one file's 4 MB. In one run all results were right, and one worker was declared dead. In another, 198 queries failed with 08006,
and one worker exited. Three workers had 559 MB live after full collections, and the other four at most 70 MB. The load average was 80 to 240, on four cores.

**Cause.** A worker makes short queries take permits once they hold a quarter of its pool together, but that sum missed most of their memory. A scan counted its compressed bytes and its reusable page array.
Text pages and dictionaries are not reusable, since vectors refer to them, so nothing counted them; nor the batch in flight. A class histogram of a holder showed 335 MB of byte arrays beside 106 scanners.

**Fix.** `InFlightMemory` adds each scan instance's decoded pages and each pipeline instance's largest batch to that sum. It counts toward no limit, so it fails no query.
A query that then gets no permit restarts by the existing ordered protocol, so no fragment waits while it holds something, and no deadlock is added. Three further changes:

- A query with a permit leaves the sum. Otherwise a few large scans would make every short query wait for permits.
- The refusal reports the measured bytes, and the next attempt's permits add three times as much. Earlier releases ignore both fields.
- Credit windows are divided among all hosted attempts, including those that have finished and not yet delivered their frames.

**What failed.** With permits of the usual size, nine queries on eight text columns still filled a heap of 200 MB. Delaying the start of fragments was not built: two queries that each run on one worker and wait on the other would deadlock.

| 100 sessions on four workers, results of 10 MB, one run each | Total, s | Collections of each holder, s |
|---|--:|--:|
| Before | 18.7 | 12.1 to 12.8 |
| Counted, with permits of the usual size | 25.8 | 12.3 to 15.2 |
| With sized permits | 14.7 | 4.1 to 5.5 |

Other work loaded the machine, more so in the later runs.

The five scripts of runtime-706 to 710 then passed once each with heaps of 2 GB and 990 sessions, that of runtime-706 on 100,000 partitions (990 right answers in 586 s, on four shared cores). No worker exited or logged a full heap.

**Cost.** 300 exports of 4 MB on three workers with 1 GB took 20.9 and 20.3 s, against 20.2 and 19.5 s before. The freight baseline was not repeated.
Short queries of over 256 KiB restart and wait for permits in a smaller burst than before, which caused [runtime-1241](runtime-1241-short-queries-waited-for-long-ones.md).

**Test.** `SessionHeapTest.shortQueriesThatHoldLargePagesWaitForPermits` and `ExecutionEngineTest.batchesOfWaitingQueriesCountTowardGrowth` both failed with the counting turned off. `MemoryPoolTest` covers queries with permits.
`HolderBurstTest` is the unchanged burst on nine workers, which failed in its one run before the fix, and passed in three of three with it. No test covers the size of the permits or of the windows.

**Without retries.** A query with `max_query_attempts = 1` was not restarted, so each worker granted its permit at once. Nothing required that: a restart for memory is no failure, and every plan can run again.
Such queries now restart like all others, and a large one no longer waits for its permits before its first start. A coordinator of 0.5 still sends requests that no worker refuses.
The case of `shortQueriesThatHoldLargePagesWaitForPermits` with that setting failed before the change. It replaces a known-bug test that gave such a request directly to a worker.
