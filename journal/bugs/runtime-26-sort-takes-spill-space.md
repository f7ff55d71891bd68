# runtime-26: a background sort took the spill space of queries

**Found by** a model that read the code of [runtime-8](runtime-8-alter-sends-data-per-file.md). It was shown in a unit test only, not on a cluster.

**Symptom.** A query that fits in `spill-limit` could fail with 53100 on a worker that was rewriting a table for `SORT BY`.

**Cause.** That sort runs as a query of the engine, and spills up to the rows of 1 GiB of files into the same quota.

**Fix.** The files of background work no longer count when a query reserves space. If the sum then exceeds the quota, the background work fails, and
compaction repeats it in halves.

**Test.** `SpillManagerTest.aQueryStopsTheBackgroundWorkWhoseSpaceItNeeds`, which failed when both kinds of files counted alike.

**Cost.** Spill files exceed `spill-limit` until the stopped sort has ended. A sort is postponed while queries fill the quota.
