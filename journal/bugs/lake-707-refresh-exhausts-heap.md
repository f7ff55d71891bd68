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
| 1,280 footers of 4.6 MB | Still running at a `statement_timeout` of 120 s, which ended it |

**Test.** `ForeignValuesTest.largeFootersFitTheHeap` and `IcebergEntriesTest.metricsOfAWideTableFitTheHeap` failed before the fix. `AddedFileReservationTest` covers the limit.

**Cost.** Manifests with new files are read twice. The footers that running scans hold after they are parsed count against no budget.
