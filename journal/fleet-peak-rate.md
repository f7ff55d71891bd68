# The peak rate and the live mix on 250 machines

**Questions that one machine leaves open.**

1. Does the fleet hold 1,200 queries/s at scale 1, and where does a core go at that rate? A [slice](slices.md) has neither 5,000 instances per sweep nor 12,000 tables.
2. What do 500 tracking lookups and 50 to 200 commits a second cost, when each reaches up to 250 workers?
3. At scale 10, does the live mix hold, also through continuous loss of workers, slow disks and a rolling upgrade?

Each depends on the width, so a smaller fleet does not answer them. A rehearsal on nine machines tests the scripts.

**Set-up.** As in [fleet-at-scale-10.md](fleet-at-scale-10.md), but scale 10 has all days, 4.4 GB a worker. Each row is one run of 60 s or more, in the order given.
The builds ran in sequence, so no change was timed by itself.

## Scale 1, on `9fe01f71`

A random twentieth of each run was checked: 19,052 answers, none wrong.

| Traffic | p50 / p99, ms | Notes |
|---|---|---|
| 60/s, first minute after the import; second minute | 33 / 279; 24 / 193 | |
| 600/s | 33 / 483 | |
| 1,200/s, twice | 73 and 72 / - | 1.4% and 1.2% refused: a quarter of the sweeps and heavy queries |
| 500 tracking lookups/s | 12 / 30 | 10 ms of all JVMs together per lookup. The index of 500 million rows took 10 s to build |
| 150/s | 19 / 180 | |
| The same beside 200 commits/s | 35 / 328 | Appends took 1.3 s at the median |
| The live mix without the greedy role | 86 / 1,085 | Tracking 101 / 1,382, although workers were 63% idle |
| 500/s while three racks restart, 40 s apart | 32 / 2,445 | Counts the 600 queries that failed as sessions were closed. Without a stop, 10 s had a p99 of 0.3 to 1.1 s |

At 1,200/s the query threads had 33% of a core, the whole JVM 50%, the tunnel and kernel 21% and the host 9%; 16 to 21% were idle. An idle machine already sends 515 packets a second, which are the tunnel's own.

| Finding | Change |
|---|---|
| A witness sent 2,400 packets a second and was 4% idle | [Delegates](fence-delegates.md) |
| Shedding began during the step from idle, and did not end | It starts later and ends sooner |
| At 200 commits/s the catalog leader sent 10,000 packets and wrote 190 MB a second, and was saturated | Paced pushes, rarer snapshots. Appends now take 231 ms at the median |
| Listing the import directory took 67% of the workers' time during the import | It is listed once. Scale 10 loads in 408 s, against 522 s for half of the data |

## Scale 10

A random 1.5% of four runs of `c1866efd` was checked: 70/s alone and beside commits, 140/s, and the live mix. None of those 966 answers was wrong. Treat the other runs as unchecked.

| Build | Traffic | p50 / p99, ms | Notes |
|---|---|---|---|
| `68452ec4` | 60/s, first minute after the import | 74 / 1,295 | |
| | 150/s | 121 / 2,366 | Heavy queued for 2.3 s at the median |
| | The live mix at 150/s, without the greedy role | 316 / 15,174 | 70 heavy queries passed the client's 30 s. Only 42 of 100 upserts ran |
| | 70/s; a worker is killed every minute, the first returns empty | 77 / 2,931 | Five reads failed, all on the killed workers |
| | 70/s; three disks capped at 20 MiB/s and 300 operations/s | 64 / 2,459 | |
| | 280/s | 231 / - | 98.7% of the dashboards answered, with a p99 of 2.7 s |
| | 70/s | 56 / 712 | Slowest heavy query 2.7 s |
| Both | 70/s; services, then a rack every 22 s, restart into the next build | 109 / 7,327 of the answered | See below |
| `c1866efd` | 140/s, directly afterwards; two machines were lost | 131 / 2,686 | Four reads failed, all on the lost machines |
| | 70/s | 64 / 950 | `INSERT ... SELECT` 0.8 s at the median, against 2.0 s with one writer |
| | The same beside 200 commits/s | 86 / 1,340 | The fence takes 10 ms, against 0 to 2 |
| | 280/s | 185 / 24,760 | All lookups, dashboards and drill-downs answered, with a p99 of 0.7, 3.0 and 4.9 s. Two thirds of Heavy timed out in the queue |
| | The live mix at 100/s, without the greedy role | 157 / 2,829 | None failed. Tracking 97 / 1,464; appends 192 / 908; upserts 985 / 2,731 |

The index of 5 billion rows took 63 s to build, and 66 GB. At 150/s the query threads had 31% of a core, against 34% before [batch-reuse.md](batch-reuse.md), and no method had over 6%.

## Left open

- **Overload.** Later shedding traded refused dashboards for slow ones: sweeps and drill-downs are now all admitted, and heavy queries wait for 27 s instead of being refused.
- **Plans after upserts.** From the live mix until ten minutes later, 385 queries were planned again because an operator passed its row limit, and none before or after.
  Dashboards opened 69 workers instead of 59. The two fault runs lie in that time, so their p99 overstates the faults. We did not isolate the cause.
- **Tracking beside writes.** Indexing files at their commit did not lower the p99 of 1.3 to 1.5 s. The fence alone takes 28 ms at the median.
- **Rolling upgrade.** The script did not wait for a rack to serve or to finish compiling, so it is harsher than the documented procedure. 15 queries failed with
  "cannot send rows to worker", the one that we read after a 7 s handshake timeout, one with a failed worker, and three with I/O errors. 2,195 more met a closed session, because
  the driver reconnects to the next worker, which is in the next rack to restart. The same handshake timeout hits the first imports of a new fleet.
- **Full collections.** From 140/s on, each worker pauses two or three times a minute for 0.4 to 0.5 s.
- Rollups and the greedy role were not run. Three of 250 machines were lost within ten minutes; we do not know whether the host took them back or they ran out of memory.
