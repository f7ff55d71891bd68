# When methods reach C1 and C2

**Problem.** `baseline` had a p99 of 20 to 22 ms on `9fe01f71`, against 18 ms on `6e1d1183`. On the fleet, the first 10 s after a restart had a p99 of 10 to 12 s.

## No single feature caused the regression

Three workers at 75 queries/s, seconds 19 to 44 of the traffic, one run each on a shared machine:

| Processor time, s | C2 | Sessions | Query threads | C1 | Control loop | Query history | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| `6e1d1183` | 11.3 | 3.9 | 3.2 | 1.7 | 1.3 | | 23.3 |
| `9fe01f71` | 14.5 | 4.5 | 3.4 | 1.7 | 1.4 | 0.1 | 27.8 |

C2 has 70% of the growth. No new method has over 2% of the other threads' samples; the largest that runs per query is `ResourceGroup.resolveForRole`, with 0.7%. We infer that there is more code to compile, and that it stays in slow tiers for longer.

## What decides with an AOT profile

The usual thresholds do not apply to a method that the training run compiled. It changes its tier at the first notification of its counter: to C1 after 2^`Tier0InvokeNotifyFreqLog` calls, and to C2
after 2^`Tier2InvokeNotifyFreqLog` calls or 2^`Tier2BackedgeNotifyFreqLog` iterations. That is why [earlier changes of the thresholds](jvm-options.md) gained little.

### With spare processors

`baseline` at 200 queries/s on a quiet machine, with four processors per worker. One run per figure, all answers checked. The options were passed to `c4743a92`, together with `Tier0InvokeNotifyFreqLog=3` and a worker's C1 thresholds.

| ms | p50 | p99 | p99 of the first 15 s |
|---|---|---|---|
| `6e1d1183` | 7.3, 6.8 | 17.7, 17.4 | 42, 46 |
| No option | 7.6 | 19.6 | 52 |
| C2 after 128 calls instead of 2,048 | 7.3 | 18.8 | 106 |
| **The same, and G1 promotes at the second survival** | 6.4, 6.6 | 16.1, 15.9 | 73, 62 |
| The same, and C2 also for methods that the training left in C1 | 5.9 | 18.9 | 76 |
| That promotion, and C2 after 16,384 calls | 7.7 | 19.3 | 50 |

The host withheld 15 s of processor time from the third row, so it overstates what the promotion gains. The chosen row used 18% more processor time than `6e1d1183` over the whole run, start and load included.
The launcher combines it with C1 after 64 calls, which was not timed on that machine.

### With one processor

A slice of three workers at scale 10 and 60 queries/s, on a shared machine. Each worker had other options, and had run all 40 rounds of its warm-up. One run, its first 44 s:

| C2 after | C2, s | C1 | Query thread | Sessions and control loop |
|---|--:|--:|--:|--:|
| 128 calls | 20.9 | 1.9 | 6.3 | 2.5 |
| 2,048 | 16.5 | 1.2 | 6.3 | 2.5 |
| **32,768** | 7.6 | 0.8 | 6.2 | 2.5 |

On-stack replacements were still 39% of C2's code, many for short loops of the parser and the planner. Raising the iterations from 2^14 to 2^18 took a cold worker's C2 from 6.2 to 3.6 s in another such run.

The next runs start after only two rounds, with drill-downs, sweeps and heavy queries, and equal options on all workers. Two runs each, 22 s of one worker:

| | C1, s | C2, s | p99 of the first and second 10 s, ms |
|---|---|---|---|
| `9fe01f71`: C1 after 8 calls | 3.8, 3.9 | 9.3, 9.2 | 1,317 and 1,590; 717 and 818 |
| Late C2 | 4.1, 4.1 | 2.6, 2.5 | 1,996 and 503; 1,276 and 618 |
| Late C2, both compilers at the query thread's priority | 9.5, 9.0 | 3.1, 3.4 | 12,267 and 4,981; 15,274 and 6,608 |
| **Late C2, C1 after 64 calls** | 2.9, 2.6 | 2.9, 2.7 | 535 and 886; 564 and 736 |

**The wrong guess** was that C2 is starved. C1 took half of the core in the first 6 s, for about 7,000 methods. If it falls behind, it needs twice the time, probably because it searches its whole queue for each method.
The third row is the only one that resembles the fleet's stall, and a busy worker used to lower C1's priority within seconds. It now waits 30 s longer.

After all 40 rounds, the first 10 s had a p99 of 204 ms. One query, such as a readiness check, used to end the warm-up; now the eleventh start message does. At one start of the fleet, the median worker
had run all 448 statements, but one only 24, and wide queries wait for it. Which of these caused the fleet's stall is unknown.

**A cold cluster still cannot take its peak rate.** After four rounds, the slice's seconds 10 to 35 at 200 queries/s had a p99 of 15 s, and the next 25 s one of 1.2 s. At 260 queries/s, three sweeps failed.

## The training run

It failed on 4 of 254 machines, at least once because a pause cost its catalog the leader. Its statements are not idempotent, so `bin/aot-cache` repeats the whole run, up to three times in all.
