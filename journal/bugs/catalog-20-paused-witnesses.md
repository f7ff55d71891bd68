# catalog-20: a short pause stopped all reads while the catalog and one witness were down (partly fixed)

**Found by** a model tester of the core.

**Symptom.** The catalog and one of five witnesses were killed, and the four others were paused for 4 s. Every read then failed until one of the killed nodes returned.

**Cause.** Witnesses that were all paused may have been declared powered off by mistake, so the fence waited for every silent witness.

**Fix.** An override now needs a [quorum](catalog-3-override-hides-write.md) of known workers. The fence also asks the standbys, and waits only if the silent workers could be such a quorum.

**What is left.** With two or three workers, one silent worker is a quorum. In run A the catalog and the other worker are down throughout the pause. In run B they return during it, an operator mistakes the frozen worker for powered off,
a write follows, and they fail again or are cut off. The paused worker has the same disk, clock and messages in both. A costs time, and B would give a wrong answer, so reads fail in both. `KnownRecoveryBugsTest` has run A.

**An attempt that was undone.** A pause of at most a minute that began during an outage of the catalog counted only for 2 s. The script then passed with two and three workers. A model tester of the fix produced run B
in 27 and 44 s, and read a stale row. A second pause of 2.3 s used up the 2 s, which gave a stale row even with all nodes reachable. Waiting for failed connections instead of a time would have fixed only the second case.

**A second attempt that was undone.** A model tester proposed to end the wait once the round's reads of the catalog and of the silent workers have failed. Run A then read. Three of the four cases of `PauseSimulationTest`
read a version without an acknowledged row, one of them with no partition left, because the other nodes had failed after the write. That would trade an error for a wrong answer.

| Other option | Why not |
|---|---|
| Accept `--powered-off` only after the leader has served for longer than the tolerated pause | It would be exact, but delays every such recovery by that time, and longer pauses remain |
| Make the health service a holder of every override, and ask it | It stores nothing and may be down too, so the two runs remain |

**Test.** Two scenarios of `RecoverySimulationTest`, with 5 and 8 workers. Both failed before the fix. A third has two silent witnesses of five.
`PauseSimulationTest` has run B and the second pause; its three cases failed with the undone attempt.

**Original script.** `paused_witnesses_stop_reads.py` exits with 0 for five workers. Its default of two workers is the remaining limit, and was not run again.

**Cost.** Up to ten more polls per query, for the second after a pause.

## Third attempt: stop waiting once the silent nodes have failed

A model tester proposed to end the wait when the round's read of the catalog and its polls of the silent workers have failed, since only a witness that runs behind a partition would then read stale rows, which the fault budget excepts.
It was built as one more condition in `FenceRound`, and run in the simulation. Run A then read, but three of the four cases of `PauseSimulationTest` read a version without an acknowledged row.

One of them is new, and has no partition when the worker resumes: it is replaced during its pause, a write follows, and the catalog and the other worker then crash. Their connections fail exactly as in run A, so telling a refused connection from a silent one does not help either. The change was undone.

## Why the last option was not built

A pause shorter than P could be ignored if `--powered-off` took effect only T > P after the command, without a report from the worker. The worker would then have run behind a partition after its declaration, which the fault budget excepts.
The silence before the command cannot count, since a partition may have ended during the pause. So every such recovery would stop writes for T longer, and a pause of P would still stop reads.
It moves the limit of 3 s and removes nothing. For any pause that an override can fit into, the last case of `PauseSimulationTest` and run A look the same to the worker, so no rule reads in one and not in the other.

## Fourth attempt: that option, built

It was built after all, with T = 10 s and P = 8 s, and run in the simulation.

| Schedule of worker-0 | P = 3 s | P = 8 s |
|---|---|---|
| Run A, with a pause of 3.5, 4 or 6.5 s | The read fails at 4 s, as the known issue says | Reads |
| Run A, with a pause of 8.5 s | | The read fails |
| The four cases of `PauseSimulationTest` | Pass | Pass |
| Cut off, and paused three times for 6.5 s with 1 ms in between; the other nodes crash after the write | The read fails | **Lacks an acknowledged row** |
| Declared during a pause of 6.5 s, and resumes behind the partition | The read fails | **Lacks an acknowledged row** |

Adding up the pauses would cover the fourth row, but not the fifth. So a larger P turns errors into wrong answers after an operator's mistake, delays each such recovery, and leaves the bug for longer pauses. The change was not kept.
