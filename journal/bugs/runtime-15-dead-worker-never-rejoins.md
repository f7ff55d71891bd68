# runtime-15: a worker that was declared dead did not rejoin without its link to the health service

**Found by** a model tester of the catalog.

**Cause.** Only the health service told a worker that it had been declared dead. Its peers knew, but nobody probes a dead worker, and
it asked none of them.

**Fix.** A worker that does not hear from the health service probes its peers in turn. Their answer tells it that it was
declared dead, and it rejoins.

**Test.** `MembershipSimulationTest`.

**Cost.** One probe per interval from each worker while the health service is unreachable.
