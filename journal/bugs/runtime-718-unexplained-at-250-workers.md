# runtime-718: failures at 250 workers are unexplained (open)

**Found by** a model reviewer of the known gaps.

**Symptom.** Six machines were lost, imports ended with 40003, and one start and one stop failed ([fleet-release-0.5.md](../fleet-release-0.5.md), [control-plane-at-scale.md](../control-plane-at-scale.md)).

**Cause.** Unknown. [runtime-706](runtime-706-uncharged-file-lists.md) and [runtime-711](runtime-711-full-heap.md) would explain machines that stayed down under a greedy role, but no log of them exists.

**Attempts.** No fleet was available. One local run on four cores started 40 workers at once, ran 20 concurrent `CREATE TABLE AS` statements and their counts, and stopped. Nothing failed. It had no imports and no greedy role.

**Test.** None shows it.
