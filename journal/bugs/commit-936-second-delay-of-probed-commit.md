# commit-936: a commit that was delayed twice followed its client's later `DELETE`

**Found by** a model tester of the first fix of [commit-934](commit-934-probes-under-overload.md).

**Symptom.** An `INSERT` was delayed on its way to the catalog, refused, probed, and delayed again. Its client closed, and 1.2 s later sent a `DELETE` through another worker, which found no row. The `INSERT` then entered the log.

**Cause.** That fix exempted a probed commit from barriers for twice its delay so far. A `DELETE` without rows has no change, so it conflicted with nothing either.

**Fix.** The exemption is 1 s, and doubles only with further probes. A row change also states its table as an exclusive key when it has found no row.

**Tests.** The tester's case in `OvertakenCommitSimulationTest`, which failed before the fix, and `CommitClientsTest`.
The test of commit-934 had delays of 2 s, and now has 0.5 s: it expected the exemption that this bug shows to be unsafe.

**Cost.** If a round trip to the catalog takes over 1 s while others write, a commit needs several probes. With 4 s it reached its timeout in the simulation.
