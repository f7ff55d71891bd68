# runtime-18: slow reads after restarts, and two unexplained failures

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

No fix was made: a statement's execution has no deadline, and failing a correct read that is still running would help nobody.

**The two failures stay unexplained.** The overload case of `QueryFaultTest` passed three times on two shared processors. The error of the
failed query among 66,074 was never recorded.

**Test.** `RestartLatencyTest` has the schedule of seed 9001, and is marked as intermittent. It passed in its first run.
