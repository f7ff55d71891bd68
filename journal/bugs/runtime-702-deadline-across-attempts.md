# runtime-702: a statement failed over 15 s after a fault

**Found by** the model tester of [the promise check](../promise-check-0.5.md).

**Symptom.** A read failed after 15.1 s, having begun attempts after 3.6 and 9.4 s. Six statements took 15.5 to 29 s after a power loss of three workers, at a load average above 130; five of those succeeded.

**Cause.** Each retry waited for its own silence timeout of 7 s, and only two silences in a row ended the query. A death that was found sooner, followed by two silences, took longer.

**Fix.** `FaultDeadline` counts from the last answer of the worker that failed first. After 12.5 s it probes the workers of the retry that have not answered since, and fails the query if one stays silent for 1 s. An attempt on workers that answer may run for any time.

A first version counted from 7 s before the detection, and ended at 14.6 s. On a loaded machine `IsolatedCoordinatorTest` then took 15.07 s.

**Left.** The original faults were not repeated, since that harness is not in the repository. The refresh that failed after 16.1 s is unexplained. The deadline is per query, and covers failures of nodes; a replica or a link between other workers keeps the rule of two silences.

**Cost.** A query can fail at 13.5 s that a further attempt would have answered later.

**Test.** `SilentWorkersTest.errorComesWithinTheDeadlineOfOneFaultThatSeveralAttemptsMeet`, which takes 15.5 s on 0.5, and `IsolatedCoordinatorTest`.
