# catalog-4: a query saw a commit that later disappeared

**Found by** a model that read the recovery rule; a model tester of the catalog reproduced it.

**Symptom.** The witnesses were frozen during a commit, which ended with 40003. A query on a sixth worker saw it. After a restart with an
old catalog disk, later queries did not.

**Cause.** Workers apply every commit of the catalog's log, and queries read the latest state. A recovery keeps only what a majority of the witnesses has.

**Fix.** A query reads only stable commits: those that a majority of the witnesses has fsynced.

| Option | Why not, or why |
|---|---|
| Acknowledge only when a majority also has a stable mark, and read the marked version | A second fsync per commit, and every worker must store, restore and transfer two states |
| Publish a delta to other workers only once it is stable | The witnesses answer queries too |
| **Read the latest state, once it is known to be stable** | Chosen. Only queries that meet a commit in progress pay |

- The leader sends each new stable position to the witnesses before it acknowledges, and their fence replies and all reports pass it on (`StablePositions`).
- Otherwise the query has a majority fetch and fsync its state (`StabilityRound`), which needs no catalog. It asks the same processes twice, since one
  could revert before the last has answered.
- With a majority of the witnesses lost, a pending commit cannot become stable. The leader keeps the last state before it, and workers read a copy of that.
- Queries can now make a commit stable just after the witnesses have told a recovering leader that they lack it. So a new epoch is provisional until a majority of
  the witnesses has it. Until then the leader takes no commit, no worker leaves a superseded commit, and a witness with one makes the leader verify again.
  The first version of that looped: a leader that has caught up needs no report, and chose its own state again before any arrived.
- A session no longer takes the local snapshot for the later statements of a pipeline.

**What cannot be fixed.** One witness of two has a commit, and the other and the catalog are silent. In one run the commit was acknowledged, and must be read.
In another it is on no other witness, and must not be. The read fails. The same holds for a new leader without a majority of the witnesses.

**Test.** The recovery simulation now requires every row that a query has returned to be there in the end, and has five scenarios in `StabilitySchedules`.
With the earlier behavior (`READ_WAITS_FOR_STABLE_COMMITS` disabled), or without provisional epochs, it loses such a row. Two planted defects of
`LEADER_WAITS_FOR_EVIDENCE` now show only with the new rule disabled too, since it keeps queries from that leader's state.

**Original script.** `known_w2_query_sees_commit_that_disappears.py` exits with 0: the query returns the earlier row.

**Cost.** One small message per commit and witness. A query that meets a commit in progress waits for the witnesses' fsync and two round trips, or about 3 s if
a majority of them has just stopped. A statement of a pipeline that follows a commit polls the witnesses again. Reads fail in the case above. New message types and optional fields;
the rule applies once the witnesses and the leader have this release.
