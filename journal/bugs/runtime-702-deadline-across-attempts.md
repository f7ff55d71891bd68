# runtime-702: a statement failed over 15 s after a fault

**Found by** the model tester of [the promise check](../promise-check-0.5.md).

**Symptom.** A read failed after 15.1 s, having begun attempts after 3.6 and 9.4 s. Six statements took 15.5 to 29 s after a power loss of three workers, at a load average above 130; five of those succeeded.

**Cause.** Each retry waited for its own silence timeout of 7 s, and only two silences in a row ended the query. A death that was found sooner, followed by two silences, took longer.

**Fix.** `FaultDeadline` counts from the last answer of the worker that failed first. After 12.5 s it probes the workers of the retry that have not answered since, and fails the query if one stays silent for 1 s. An attempt on workers that answer may run for any time.

A first version counted from 7 s before the detection, and ended at 14.6 s. On a loaded machine `IsolatedCoordinatorTest` then took 15.07 s.

**The loss of three of five workers** was repeated under the history checker's clients, on four shared cores: four times a pause of 22 s, a kill and a start.
The table counts the calls through the two other workers that failed over 15 s after the later of the fault and their own start. One run each; neither had a violation of consistency.

| | Load average at the end | Failed calls | Over 15 s | Slowest |
|---|--:|--:|--:|--:|
| Before | 94 | 153 | 16 | 26.3 s |
| With the rule below | 339 | 183 | 3 | 20.7 s |

Fifteen of the 16 were writes that ended with 57P03 for lack of witnesses. Before their wait of 12 s they had spent time that did not count; by the code, on silent workers or behind a lock.
A refresh that reads its source for 4 s, and then waits 12 s, would explain the original failure after 16.1 s in the same way. That is an inference.

The leader now announces at once that it lacks witnesses. `CatalogCalls` subtracts the part of the statement that overlaps this outage from its 13.5 s, and leaves each request at least 1 s.
Failing every write once the outage is 10 s old was rejected, since one that begins shortly before the workers return would lose its wait.

**Several queries, and cut links.** In the simulation, a statement of two queries failed after 16.0 s, and a query between workers without links to each other after 15.0 to 16.0 s.
The queries of a statement now share one `FaultDeadline`. A query that starts after the deadline forgets the fault, since its workers may have failed since.
A probe's answer has the longest silence of the node's outgoing streams. Between 12.5 and 15 s after a fault, a retry fails if that is 4 s although all its nodes answer. A cut link that is found too late for that check gets no retry.
Failing a retry that uses no processor time was built first and dropped: a query that sleeps, or waits for an object store, looks the same.

**Left.** Two attempts that each meet silent replicas take two silences of up to 7.5 s; a reader does not report the silence of those connections. The known-bug case of `SilentWorkersTest` injects that error.
The time before a statement's first query does not count either, as in the keyed insert of the last row that failed after 20.7 s. Counting it would deny a retry to every statement that has waited for a lock or a permit, since the start of a fault that no attempt has met is unknown.
The other two calls of that row were not traced, and the run was not repeated.

**Cost.** A query can fail at 13.5 s that a further attempt would have answered later. A long write that reaches its commit in an outage of the witnesses waits until that outage is 13 s old, and no longer a further 12 s.
The announcement and the answer to a probe each have one more field, which 0.5 neither sends nor reads. A node that has finished and not yet delivered its rows is probed each second.

**Test.** `SilentWorkersTest.errorComesWithinTheDeadlineOfOneFaultThatSeveralAttemptsMeet`, which takes 15.5 s on 0.5, and `IsolatedCoordinatorTest`. Its cases of two queries and of cut links were known-bug tests; two more check that a long third attempt, and a later query, still answer.
`CatalogCallsTest.timeThatOverlapsAnOutageOfTheWitnessesCounts` and `CommitOutcomeSimulationTest.workerLearnsTheAgeOfAnOutageOfTheWitnesses` were written with the rule, and never ran without it.

## Writes that failed after 15 to 19 s

A later check recorded upserts on healthy coordinators that failed with 57P03 or 40003 after 15.0 to 19.0 s. Its records were not kept, so the checker ran again on 0.6: seed 7021, four workers on three shared cores, 18 partitions and pauses.

**Most were within the promise.** Five statements failed after 15.3 to 16.4 s. All five were upserts that had begun 2.7 to 4.2 s before the fault, and failed 12.2 to 12.8 s after it; four of them in a request for a lock.

**One sum was not.** Time spent executing counted only during an outage of the witnesses, which a leader announces. A coordinator that hears no leader gets no announcement. So a fault of a worker and the catalog cost up to 7 s
on the silent replica and then 12 s in the commit. That fits 18.8 and 19.0 s, which is an inference: the run did not meet the case, and a scripted one failed 17.5 s after the fault.

**Fix.** `getCommitOutageNanos` is the time since the worker last heard a leader with witnesses. It includes the silence of a connection that is still open, since the commit often starts just before that is closed.
The fence of a restart, and the one after a key lock, end with the same limit. The first fence of a statement does not: at Parse or Describe the statement's start is that of the previous one, and reads must keep their 12 s.

**Cost.** A long write that reaches its commit in an outage of the catalog waits until the outage is 13.5 s old, and no longer a further 12 s.

**Checker.** `P4.late_error` reports an error of an outage over 15 s after the later of the last fault's start and the statement's, with no allowance for locks. It reports nothing in the run above.

**Left** (from the code). After a lock wait or a failed shared commit, a statement can still meet silent workers that are not marked dead.

**Tests.** `IsolatedCoordinatorTest.writeThatLosesAWorkerAndTheCatalogFailsWithinTheDeadline` is the scripted case. `CommitOutcomeSimulationTest` and `CatalogCallsTest` have the age of the outage and the fence.
