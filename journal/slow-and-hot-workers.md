# Slow machines, hot files, receivers and racks

The method and the runs at 60 queries/s are in `backup-scans.md`.

## The few workers that are the slowest in most slow queries

Both causes exist. Of the eight most frequent at 300 queries/s, one needed 0.51 s for a fixed computation that took the others
0.11 to 0.30 s, and was the slowest in sweeps. Four were among the fastest machines, and were the slowest in narrow queries; two
of those held a file of the `customers` table.

**Speed.** The load figure shows a slow machine only once it has been given too much. Comparing a worker's time with the
scheduler's estimate would depend on the queries that it happens to get. Each worker instead times a fixed loop of 0.2 ms with
each heartbeat. The fleet's figures ranged from 0.5 to 1.7 times the median, and the slow machine above had the highest.

**Hot files.** An earlier attempt (`scheduling.md`) copied any file of a busy worker and gained nothing. A coordinator now counts
its own scans per file. It sees a 250th of them, which suffices exactly at the rates where it matters.

| 30 s each, in this order | Dashboard p50 / p99 | All, p99 | Refused |
|---|---|---|---|
| 330/s, copies | 58 / 424 | 855 | 0 |
| 330/s, none | 52 / 450 | 737 | 0 |
| 330/s, twice as many copies, from a third of the load | 50 / 425 | 698 | 0 |
| 480/s, copies | 193 | | 25% |
| 480/s, none | 780 | | 29% |
| 480/s, copies | 211 | | 22% |

At 330/s the drift is larger than the effect. In overload the copies keep dashboards four times faster, but raise no limit.

## Receivers

Every receiver of a shuffle waits for every sender, so a receiver's own scan delays all. Receivers are now chosen before the files
are assigned, by the cube of their expected speed, and are charged 4 ns per byte. The slowest scan of a heavy query went from 393
to 175 ms, with the speed figure and backups on too. Alone, at 330/s, between two runs with it (855 and 737 ms): p99 1,191 ms
without it, and a heavy p50 of 1,498 against 911 and 844.

## Permits on every worker collapsed the fleet

A large query first needed a permit on each of its workers. At 400 queries/s sweeps then waited 27 s: one refusal restarts a sweep,
which holds permits on up to 249 workers while it waits for the next, and so causes further refusals. Four workers on one machine
had shown nothing of this. A worker with under 4 MiB of state and 5 million rows now needs no permit unless its state grows.

## Racks

A second attempt was not started if more than a twentieth of the nodes were late, which a rack is. Silent nodes may now be up to
half. A coordinator pings each worker for which it starts a backup scan. Two workers' reports of 150 ms of silence flag it as slow
until its next heartbeat, and three flagged workers flag their rack. A returning worker reports no load while it does 500
handshakes, so coordinators weight it down by a factor of 100 that decays over 20 s.

A stall of 4.5 s remained. Reading the code gave two causes. Queries share the download of a cached file, so one download from
a silent worker held all of them, second attempts included; it now moves to a source that is not flagged. And a second attempt that
could not be placed, because merely busy workers were among the late ones, was never tried again. A simulation with a rack cut off
under load had passed before either fix, as it models neither. With both, 120 workers at 200 queries/s had a worst p99 of 262 ms
over 10 s; the gain of each was not isolated. Three queries took 5 s, in three attempts each, so a second attempt now avoids the
whole rack of its late workers.

## What bounds the fleet

- **Rate.** At 300 queries/s, a minute or two after a restart, one worker's core was 49% idle: C2 compiler 14%, query thread 11%,
  the tunnel and the platform's agent 12%, stolen 4%, soft interrupts 3%, event loops 4%. At 480/s a quarter of the reads is
  refused. By those shares the cores are full near 600/s, and wide queries need every one of them.
- **Planning** of a dashboard takes 10 ms of elapsed time, up from 8 in the previous release, and 15 ms with no warm-up. None of these
  changed it: 400 rounds of warm-up (11.2 against 10.6 ms), the whole heap pre-touched (10.4), higher C2 thresholds (12.0 against
  12.1), no replay of the AOT profile (14.2 against 12.1). Without a warm-up, C1 only gave 14.4 against 15.5, and lower thresholds
  18. After 4,400 statements the planner still had 1,243 methods at C1's tier 2 and 27 at C2. The time includes the fence's ten
  messages, which the same core encrypts and tunnels meanwhile; that share was not measured. Polling only a read quorum, and a
  cache of plans, were not built.
- A failed warm-up is only logged. One build had that defect for ten minutes, and it cost a third of the p50.
