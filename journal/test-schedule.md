# The schedule of `bin/test`

**Problem.** CI took 47 minutes on 7389761f, and four tests failed. Maven starts a module after its dependencies have been tested, so the machine was half idle for 17 minutes of unit tests. Five modules of cluster tests then ran at once, among them the fault tests with their deadlines of 15 s.

| Change | Measured |
|---|---|
| Compile and lint first. Then one Maven runs the fault tests, while another runs all others | The fault tests mostly end before the other clusters start |
| The tests' nodes run the shipped jars, JVM options and AOT cache | A cluster of five nodes and two statements took 12 instead of 23 processor seconds, in one run each |
| `bin/test` ends with the first lines of each failure, and a failed test keeps its nodes' logs | Three of the four failures had left no message |

With these, a whole run on 5ffdc07e took 27 min 32 s and passed, beside other clusters that kept the machine at a load average of 50 to 190.

Three schedules side by side, with the other clusters as the third, would be shorter, but would restore the load under which the deadlines failed. That was not tried.

The failures were [commit-1020](bugs/commit-1020-probe-reads-all-sockets.md), [catalog-1021](bugs/catalog-1021-write-fails-while-catalog-starts.md) and [runtime-1000](bugs/runtime-1000-slow-tests-time-out.md).

**Two tests that were wrong** failed in the next run, on 328ec37e. A model reviewer confirmed both causes, and found the first replacements less strict; these are the ones that it proposed.

| Test | Wrong assumption | Replacement |
|---|---|---|
| `PowerLossTest`, through the history checker | A client notices the kill of its coordinator during the fault. With the AOT cache a whole outage took 6.3 s, within a client's pause of 8 s | A call records when its connection was opened. 08006 is explained by a later kill of that coordinator, and `HistoryTest` plants the cases that are not |
| `MetadataVisibilityTest` | A file has a replica on the worker that wrote it. Its id selects three of four workers, and the loads of the system logs shift the ids | The set-up writes until that worker has one. [No other test](restored-tests.md#intermittent-failures) was found with this assumption |
