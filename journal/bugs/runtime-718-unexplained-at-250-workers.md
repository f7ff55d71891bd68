# runtime-718: failures at 250 workers are unexplained (open)

**Found by** a model reviewer of the known gaps.

**Symptom.** Six machines were lost, imports ended with 40003, and one start and one stop failed ([fleet-release-0.5.md](../fleet-release-0.5.md), [control-plane-at-scale.md](../control-plane-at-scale.md)).

**Cause.** Unknown. [runtime-706](runtime-706-uncharged-file-lists.md) and [runtime-711](runtime-711-full-heap.md) would explain machines that stayed down under a greedy role, but no log of them exists.

**Attempts.** No fleet was available. One local run on four cores started 40 workers at once, ran 20 concurrent `CREATE TABLE AS` statements and their counts, and stopped. Nothing failed. It had no imports and no greedy role.

A second attempt went through the four symptoms in the code.

| Symptom | Result |
|---|---|
| Imports with 40003 | Explained and reproduced earlier: [bulk commits](../catalog-overload.md) and [slow handshakes](../slow-handshakes.md) |
| The start, which was of 250 local workers on four cores | Reproduced with 60 workers and three catalog replicas on one core: the launcher gave up after 169 s. With a timeout of 640 s, and without the AOT cache, the catalog still had no majority and 12 workers were available. So the nodes lack processor time to keep their connections, and a longer timeout is no fix; it was not kept. Starting in steps worked in the original run |
| The stop | Not reproduced. The launcher sends `SIGKILL` after 10 s, and then waits 2 minutes; the original run did not record which timeout it met |
| The lost machines | No log exists. Several ways for one role to end a worker have been fixed since, but a worker's exit does not take its machine down |

**Test.** None shows it.
