# catalog-20: a short pause stopped all reads while the catalog and one witness were down (partly fixed)

**Found by** a model tester of the core.

**Symptom.** The catalog and one of five witnesses were killed, and the four others were paused for 4 s. Every read then failed until one of the killed nodes returned.

**Cause.** Witnesses that were all paused may have been declared powered off by mistake, so the fence waited for every silent witness.

**Fix.** An override now needs a [quorum](bug-catalog-3-override-hides-write.md) of known workers. The fence also asks the standbys, and waits only if the silent workers could be such a quorum.

With two or three workers, one silent worker is a quorum, so a second rule applies. A pause of at most a minute that began after the catalog had been unreachable for 2 s counts only for 2 s,
in which the worker reconnects to the catalog and polls the others. If any of them answers, it learns of a replacement. If none does, it is cut off just as it was before the pause, when it served reads:
a witness that runs behind a partition is the stated exception of `nyala recover --powered-off`.

**What is left.** The pause is longer, or the catalog fails during it or just before. In run A the catalog and the other worker have crashed. In run B an operator has mistaken the frozen worker for powered off, a write has followed,
and the worker resumes behind a firewall. It has the same disk, clock and messages in both. B is a plausible mistake with a wrong answer, and A needs three faults at once and costs only time, so reads fail in both.

| Option | Why not |
|---|---|
| Serve after every pause once nobody answers | The stale reads of run B |
| Make the health service a holder of every override, and ask it | It stores nothing and may be down too, so the two runs remain |

**Test.** Two scenarios of `RecoverySimulationTest`, with 5 and 8 workers, and four cases of `PauseSimulationTest`, with 2 and 3. All failed before their fix. Three more cases replace the worker during its pause, and require that it misses no commit.
`KnownRecoveryBugsTest` has run A.

**Original script.** `paused_witnesses_stop_reads.py` exits with 0 for two, three and five workers.

**Cost.** Up to ten more polls per query, for the second after a pause. A worker of a small cluster can now read stale data in one more case of a false declaration: it lost the catalog, froze, was replaced within a minute, and then reaches no other node.
