# The figures of release 0.5 on 250 machines

**Questions that [the former runs](fleet-peak-rate.md) leave open.** Each depends on the width of queries or on the number of writers, so a smaller fleet does not answer it.

1. Does scale 10, with all days, hold 100 queries/s?
2. What do rollups gain, and what does a greedy role cost the others?
3. How many commits does the query history of 250 workers add?
4. Do overload and a rolling restart by the documented procedure meet their limits?

**Set-up.** As in [fleet-peak-rate.md](fleet-peak-rate.md), except that a session now reconnects to a random worker. All nodes ran from the unpacked release archive. Each row is one run, in the order given,
and no change was timed by itself. [performance.md](../docs/performance.md#250-machines) has the figures of the second fleet.

## The first fleet: `013cbca7`, scale 10

These runs are unchecked, and their records were lost.

| Traffic | p50 / p99, ms | Notes |
|---|---|---|
| None | | Nine commits in 60 s |
| 150/s, the first after the import | 140 / 2,873 | None failed |
| 70/s | 52 / 541 | |
| The same beside a role with 700/s | | 2,585 of 4,801 queries failed, which led to [shedding by owner](shedding-by-owner.md) |

The six rollups of `benchmark/freight-rollups.sql` took 12.5 minutes to build, and 65 GB, of which `by_customer` has 61. The run that used them was interrupted, so their gain on a fleet is still unknown.

## The second fleet

It cost about 410 core-hours in 95 minutes.

| Order | Commit | Runs |
|---|---|---|
| 1 | `dff88f46`, scale 10 | 60/s twice, 100/s, 150/s, 70/s, 280/s, the greedy role |
| 2 | To `c8d77460` | The rolling upgrade |
| 3 | `c8d77460` | 70/s, beside commits, 140/s, `CREATE INDEX` in 121 s, the live mix at 100/s and 150/s, the loss of workers |
| 4 | `19565e09`, scale 1 | 60/s, 600/s, 1,200/s, 60/s, 1,200/s |

**Answers.** None that was checked was wrong. At scale 1 those are all of the first run, 96% of the warm one, and a random 5 to 8% of the others: 26,383 answers. At scale 10, a random 0.6 to 3% of
eight runs: 60/s, 100/s, 140/s, 280/s, the greedy role, the upgrade, the loss of workers, and the live mix at 100/s; those are 2,774 answers. Treat the other runs as unchecked.

**What went wrong.**

- Two machines were three and about six times slower than the rest. Their TLS handshakes timed out during both imports, which ended most of the driver's sessions, so each import was restarted; the restarts took 500 and 528 s.
  We replaced the slower machine and kept the other. [slow-handshakes.md](slow-handshakes.md) has the fix, which came after these runs.
- Three machines were lost within ten minutes, from the greedy run on, and stayed down until the run that kills workers. The cause is again unknown.
- A first run with the greedy role asked for more sessions than the driver had file descriptors, and sent no traffic.

| Finding | Evidence |
|---|---|
| Overload now spares the cheap classes | At 280/s dashboards had a p99 of 1.4 s, against 3.0 s. 57 heavy queries were answered, against 93 at 150/s, but after 18 s at the median |
| The rolling upgrade no longer fails reads on other workers | The p99 of the answered fell from 7.3 to 1.8 s, with 28 s per rack instead of 22. [worker-start.md](worker-start.md) has the change |
| Full collections are rare | Most workers had at most four in the first 15 minutes of traffic, and the worst had eleven, against two or three a minute |
| Slow machines set the tail | At 60/s, three workers were the slowest in 34 of the slowest 74 queries. One heavy query took 9.7 s, against 6 s required |
| The live mix still misses | [small-transfers.md](small-transfers.md) has the cause of the slow tracking lookups |

## Scale 1 is worse than on the former fleet

| | `c1866efd`, on the fleet of [fleet-peak-rate.md](fleet-peak-rate.md) | `19565e09` |
|---|---|---|
| 60/s, first minute: p50 / p99, ms | 40 / 247 | 31 / 298 |
| 60/s, warm | 26 / 171 | 19 / 183 |
| 1,200/s, first run | 1,123 of 119,733 refused | 1,908 of 84,357 failed; the answered dashboards had a p99 of 6 s |
| 1,200/s, second run | 73 / 1,270; none of 180,224 failed | 78 / 1,926; 10 of 84,305 refused |

The machines, the order of the runs and the code all differ, so this does not show which is the cause. One suspect is `e9ab6644`: shedding now waits for 90 s of traffic at the current rate, so a step in the rate builds a backlog of up to 286 queries
per processor before anything is refused. In the second run the first 20 s had a p99 of 13 and 5 s, and the later periods 1.1 to 3.0 s. The aim of 1,200/s without a failure is missed, and so is a warm p99 of 163 ms.
