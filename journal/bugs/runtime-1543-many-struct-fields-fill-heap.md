# runtime-1543: four queries on a struct with 99,262 fields ended the worker

**Found by** a model tester of limits.

**Symptom.** Four concurrent `SELECT count(v)` on 30 NULL values of such a struct ended a worker with a heap of 2 GB. One alone failed with 53200.

**Cause.** Each leaf took about 19 KB: 8 KB for blocks of levels, and a window that held the whole checksum blocks around its chunk of a few bytes. A scan charged its readers only after it had created them, and a permit did not include pages above 4 MiB per instance.

**Fix.**

- The blocks of levels shrink from 1,024 to as few as 16 entries in a column with over 16 leaves.
- The leaves of a column read short ranges through one shared window, and keep exact copies.
- A scan instance reserves readers of over 4 MiB before it creates them. Without a grant it leaves the files to the other instances. Readers above the size of a long page restart the query with permits for them.
- A batch has at most 262,144 values over all leaves, or 64 rows of up to 4,194,304 values. The bound had been per column.
- Pages above 4 MiB per instance count as bytes in flight, so the permit of a query that has grown includes them. This and the size of batches also belong to runtime-1541.

**Cost.** Scans of over 64 leaves have smaller batches, and selective ones of over 16 have smaller steps. The effect on speed was not measured. A query of over about 2,500 leaves fails with 53200 if 1.7 KB per leaf exceed its memory limit, also on files that lack the column.

**Not charged.** Compaction, imports and `COPY` create the same readers without a reservation. They only gain the smaller size; see [runtime-1841](runtime-1841-loads-of-large-structs-fill-heap.md).

**Test.** `SessionHeapTest.concurrentScansOfAStructWithManyFieldsFitTheHeap`. Without the fix its worker exited. That version of the test had 70 rows instead of 40, and compared a struct with the text of a record, so it failed with the fix too until its source got a cast. With the original table, bursts of 4 and 60 `SELECT count(v)`, 2 `SELECT DISTINCT *` and 12 `INSERT`s left the worker serving; 20 of the 60 and 5 of the 12 reached their timeout of 30 s on three processors.
