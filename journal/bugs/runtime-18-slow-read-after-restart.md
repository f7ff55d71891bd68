# runtime-18: slow reads after restarts, and two single failures under overload

**Found by** the history checker, with seeds 9001 and 9004, and by single runs of two overload tests.

**The slow reads are a lack of processors.** A new JVM interprets and compiles the query code, which takes processor time that a warm one does not need.
Four concurrent joins of 360,000 rows ran right after a restart of five workers, at a load average of about 70, twice per row:

| The workers' processors | Duration of each read | Wait for the witnesses | Run time of their threads | Their wait in the run queue |
|---|--:|--:|--:|--:|
| All 32 | 1.2 to 1.4 s | Up to 4 ms | 13 to 15 s | 9 to 10 s |
| One | 21.6 to 23.2 s | Under 1 ms | 20 s | 464 to 477 s |

The duration on one processor is the run time, so no timeout or idle wait hides in it, and the reads end together as in seed 9001. That seed ran twice
more, side by side at nice 15 and 0, with the threads' scheduler statistics sampled. Neither run had a violation. Apart from frozen coordinators, their
slowest correct reads took 10.3 and 9.1 s, during which the coordinator's threads waited five times as long as they ran. Seed 9004 was not repeated,
since its options were not recorded. The original runs had no such trace, so for them this cause is an inference.

**The wait for the witnesses is the time for which they are down.** In 600 simulated restarts of all nodes, with 1 to 8 workers in a random order and up to 4 s apart, a read succeeded at most 1.62 s after the last start,
and no earlier read took more than 5.9 s to succeed or fail. The 12 s are the timeout for nodes that stay silent. A shorter one would only turn right answers into errors.

No fix was made, and no promise is broken. P4 bounds a query during which a worker dies, and the limit of 14.5 s for the catalog and the witnesses excludes execution.

**The 08006 in the overload case of `QueryFaultTest`** most likely came from exhausted heaps. Its workload, 120 shuffle joins at once on five new workers with 500 MB, ran without the proxy, at a load average of 80 to 200:

| Run | `6b86ebf8` | `10a3146d` |
|---|---|---|
| No fault, on a new cluster | 16, 3 and 1 queries failed with "GC overhead limit exceeded", after 137, 44 and 24 s. A fourth run had not ended after 190 s, set-up included | All right in four runs, after 5 to 8 s |
| One, three or all workers stopped for 8 s | All right | All right |
| Three workers stopped for 16 s | 43 failed with 08006 | 10 failed with 08006 |

So that release spent up to minutes in collections under this workload, and two silences of 7 s in a row give 08006, as documented. The heaps are no longer exhausted.
No run without a stop gave 08006 itself, and the original run left no trace, so the link between the two is an inference.

**The failed query among 66,074** cannot be explained: its error was not recorded. It ran on a cold cluster that was overloaded to a p99 of 17 s, where a refusal with 53000 is within the promises. The benchmark's report prints each kind of error.
This part stays open, since another error cannot be ruled out. `KnownOverloadBugsTest.overloadedColdClusterFailsQueriesOnlyByAdmission` has 100 sessions query and load a new cluster.
It is marked as an intermittent known bug, and has not been seen to fail. A further run on the code of 0.6, on three shared cores, passed too.

**Test.** `RestartWaitSimulationTest` bounds both waits in virtual time, and passed without a change. `RestartLatencyTest` had been marked as an intermittent known bug, for an assertion of 15 s
that included execution and was never seen to fail. That assertion now blocks CI, for a scan and for a read without one; the only accepted error is 57P03. The history checker keeps its limit.

## Runs for the published figure

"No violation in 317 faults" had counted the rerun of seed 9001 and not its first run. The new figure adds up the four runs in [history-checker.md](../history-checker.md#runs-for-the-published-figure) and these four.
All were chosen in advance, and each ran once for 300 s.

| Commit | Seed | Mode, workers | Faults | Successful reads | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| `b236f4c8` | 9021 | `COMBINED_SYNC`, 5, spilling | 47 | 3,508 | 1,125 | **1 of P4**: [catalog-40](catalog-40-withdrawal-after-outage.md) |
| `b236f4c8` | 9022 | `SINGLE`, 5, spilling | 34 | 9,194 | 2,876 | 0 |
| `b236f4c8` | 9023 | `COMBINED`, 7 | 57 | 6,490 | 1,840 | 0 |
| `b236f4c8` | 9024 | `COMBINED_SYNC`, 3 | 69 | 8,090 | 1,834 | 0 |
