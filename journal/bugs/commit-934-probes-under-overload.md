# commit-934: under overload, commits failed in their probes

**Found by** a model tester of the fixes of [commit-700](commit-700-write-misses-abandoned-commit.md) and [commit-52](commit-52-close-hidden-by-partition.md), which had caused it. No release has it.

**Symptom.** With 600 writers on one worker, 1,650 commits succeeded in 20 s and 190 failed with 57P03. Release 0.5 made 8,925, and none failed.

**Cause.** Every commit that took 0.1 s was refused for some other write's barrier, and so was its next copy. Each probe read the kernel's tables of sockets by itself, which delayed the commits further.

**Fix.** A write of rows has its lease of 1 s for barriers too. After a probe, a commit may take 1 s, and twice as long after each further one; see [commit-936](commit-936-second-delay-of-probed-commit.md). Concurrent probes share one reading of the tables (`TcpSocketTable`).

**Test.** `OvertakenCommitSimulationTest.continuousBarriersCauseOneProbeOfADelayedCommit`, which failed without a longer time after a probe. The sharing has no test of its own.
With the fix of commit-936, the tester's script made 6,168 commits without a failure, the slowest in 3.9 s, at a load average of 91 on 32 shared cores. The tester had measured 5,676 for release 0.5 at 64.

**Cost.** The windows in docs/clients.md are wider than in the first version of that fix.
