# lake-707: a wide Iceberg table or large footers filled the heap

**Found by** a model tester of the connectors.

**Symptom.** With 600 MB, a refresh of 40,000 files of 100 columns, or of 128 files with footers of 3.4 MB, stalled or ended the worker.

**Cause.** Limits counted entries. Iceberg's planner queues 30,000 entries with the metrics of all columns, and 64 footers were parsed at once.

**Fix.** The planner runs without metrics. A second pass streams the manifests of the new files, four at a time, and keeps only their bounds. `ForeignFooters` charges 12 times a footer's length to a budget before it reads it, for refreshes, scans of external files, imports and `COPY`. A footer above the budget is parsed alone, and one that needs over half of the heap is refused. A refresh that adds more files than a third of the heap holds fails with 54000, or with 53200 if it does so together with others.

**Measured** with a heap of 600 MB on a loaded machine, while another session had an answer at least every 2 s:

| Refresh | Result |
|---|---|
| Iceberg, 400 columns, 142,000 files; 260,000 files | 54 s; 54000 after 23 s |
| A tree of 140,000 files; of 700,000 | 74 s; 54000 after 26 s |
| 128 footers of 3.4 MB, and then seven scans at once | 54 s; all right |
| 1,280 footers of 4.6 MB, with 400 columns | 340 s, and 207 s for a scan with the right sums. Such footers are parsed one at a time, so a `statement_timeout` of 120 s ends it |

The last row is one run on three cores that builds shared, at a load of 60 to 90. The heap was never full, and three other sessions had no error:

| Session | Runs, median and maximum during the refresh | During the scan |
|---|---|---|
| A sum over a native table | 973, 27 ms, 0.67 s | 642, 12 ms, 0.43 s |
| An `INSERT` | 801, 95 ms, 0.84 s | 558, 60 ms, 0.68 s |
| A refresh of another external table with one new file, and its scan | 102, 288 ms, 1.29 s | 65, 179 ms, 0.38 s |

**Test.** `ForeignValuesTest.largeFootersFitTheHeap` and `IcebergEntriesTest.metricsOfAWideTableFitTheHeap` failed before the fix. `AddedFileReservationTest` covers the limit. One of the two cases of `ColdScanTest.keepsFewFilesWithLargeFootersOpen` failed without the budget of a scan. No test covers the sharing of evicted footers.

**The footers of running scans.** A scan opened up to 128 files ahead, and each kept its footer. One slow scan of 100 footers of 4.6 MB ended a worker with a heap of 300 MB; it now takes 41 s.
`ScanQueue` opens files ahead only while their footers fit 1/64 of the heap. The first 16 are opened before any size is known, and those that do not fit are closed and opened again later.
Loaded footers count toward the need for a permit, which bounds the sum over all queries. Pieces and queries share a footer that the cache has evicted. A budget for which opens wait was rejected: later pieces would hold what the first one needs.

**Cost.** Manifests with new files are read twice. A scan with large footers reads less ahead, and may parse up to 15 of them twice.
