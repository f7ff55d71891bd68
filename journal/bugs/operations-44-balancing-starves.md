# operations-44: one failing move stopped all balancing

**Found by** a model that read the code.

**Symptom.** A new worker got no existing files if the best set to move had a lost file, or if an emptier worker accepted no file.

**Cause.** Balancing paused after any failed move, and then planned the same one. It considered only the emptiest worker.

**Fix.** A round of balancing skips the sets and targets whose moves have failed, and tries every underfilled worker. It ends when no move is left, and the next starts afresh.
It splits no set of the same workers as a skipped one, so that failing moves cannot multiply the sets.

**Tests.** `ReplicaSetMoverTest.balancingPassesOverASetThatCannotMove` and `balancingPassesOverATargetThatAcceptsNoFile`. Both failed without the fix. There is no script.

**Cost.** A failed balancing move is repeated after `repair-delay`, not after 10 to 30 s.

**A further case,** a lead of a model tester: if the best set to split had only one large file, no other set was split. It is now skipped for the round.
`RepairPlannerTest.aSetThatCannotBeSplitDoesNotKeepAnotherFromIt` failed without that.
