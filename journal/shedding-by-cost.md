# Which reads an overloaded cluster refuses

**Problem.** Once the cluster was congested, every read that needed a congested worker was refused. At 1,000 queries/s the fleet refused lookups, which are
under 1% of its work, and a wide query always meets such a worker.

| Option | Verdict |
|---|---|
| Refuse above a cost | Leaves the costly classes nothing. Not built |
| Admit with probability T / cost | By the fleet's costs, heavy queries keep 28% of their peak throughput at twice the peak rate. Not built |
| **Admit with probability sqrt(T / cost)** | By the same computation they keep 48% |
| T from an integrator on each coordinator | Loads lag by seconds, so it would go on falling while the backlog drains. Not built |
| **T falls with the cube of the load of the query's busiest worker** | No state; the queue is the integrator |

Cheap reads overtake the others on a worker, so they are exempt until a backlog has outlasted the shedding by 15 s. The check follows the replica choice, so it
refuses only what no other replica would take.

## Result

A slice of 40 workers at scale 4 on 32 quiet cores, so 16 adjacent workers ran at half speed, with C1 code only. It was offered 330 queries/s from its start, and
measured from second 18 to 45. Its peak rate was not measured, and is probably below half of that. Three alternating runs each; 2% of the answers were checked, and none was wrong.

| | By worker | By cost |
|---|---|---|
| Answers of 9,650 queries, warm-up included | 4,671, 4,934, 4,930 | 8,165, 8,174, 8,434 |
| Lookups answered, % | 82, 85, 82 | 98.8, 99.0, 99.8 |
| Dashboards answered, % | 51, 56, 55 | 93, 94, 98 |
| Drill-downs answered, % | 24, 31, 29 | 62, 62, 69 |
| Sweeps answered, % | 11, 11, 11 | 5, 3, 3 |
| Heavy queries answered, % | 12, 9, 13 | 5, 1, 4 |
| p99 of the answered dashboards, s | 0.43, 0.45, 0.54 | 3.5, 3.8, 3.1 |
| Use of a processor per worker, % | 32, 32, 38 | 45, 46, 49 |

It answers two thirds more, and pays with queueing and with the two costly classes. That misses the aim of 99.9% of the dashboards within 2 s and a third of each other class.
The likely cause is that drill-downs were exempt too, and alone overloaded the slow workers until the 15 s had passed. Not tried: a shorter tolerance, and a load figure that separates the lanes.

## Shedding by delay

The [model of the fleet](load-oscillation.md#a-model-of-the-fleet-and-a-lower-gain) showed three causes, none of which was the exemption.

1. **A count is no delay.** Six queued queries are 80 ms at 1,000 queries/s, so reads were refused at a p99 below 1 s. The threshold is now the arrivals of 0.2 s. A coordinator is a worker too, so it takes its own arrival rate, and needs no new figure.
2. **The cube** of the busiest of 250 loads refused nearly every wide query, while the median worker was half idle.
3. **Balancing stopped under overload,** since every load exceeded the trend's cap, and only the oscillating term remained. Both now follow the median load.

| Scale 1, 2,200 queries/s; each row adds to the last | Dashboards answered | Their p99, s | Sweeps answered | Heavy | Median utilization |
|---|--:|--:|--:|--:|--:|
| Before | 97.1% | 19.7 | 0.6% | 0.4% | 47% |
| The lower gain, a threshold of 0.4 s, and the power 1.5 | 100% | 3.5 | 18% | 34% | 82% |
| 0.2 s, the power 0.15 of the cost, an earlier start and a later end | 100% | 2.3 | 16% | 29% | 80% |
| Caps that follow the median, and noise up to four files per worker | 100% | 1.0 | 24% | 30% | 84% |
| Four digests a second, and a start from 2.5 times the threshold | 100% (of 2,300/s) | 0.6 | 32% | 33% | 91% |

At twice the peak rate, a third of the peak throughput is 17% of the offered queries.

On the fleet, `50d592f4` at scale 10 was offered 300 queries/s for 60 s, once and unchecked. It answered all lookups, 99.7% of the dashboards with a p99 of 1.5 s, 87% of the drill-downs, 34% of the sweeps and 32% of the heavy queries.
The model had predicted the 99.7%: the largest dashboards exceeded the exemption of 6 ms per worker. It is now 8 ms, just below a sweep at scale 1. That value has not been run on a fleet.

## Refusals at a sustainable rate

At scale 1, a step from idle to 1,200 queries/s made `9fe01f71` refuse a quarter of the sweeps and heavy queries on the fleet, in both of two runs, while workers were 16 to 21% idle. The driver's records showed two causes.

1. For about 10 s the busiest workers held 160 to 330 queries, and sweeps took 7 s. That began the shedding after 6 s, before the load trends could move work. A twentieth of the workers now get 25 s; only a third of them start it in 5.
2. It never ended. Afterwards the busiest worker held 15 to 60 queries against a threshold of about 20, and sweeps took 0.5 to 1.5 s, yet 5 to 45% of the wide reads were refused. It now ends once that share falls below 40%.
   At twice the peak rate it was about 67%.

Shedding also ignored roles, so one role's flood refused everyone's sweeps. Each coordinator now spares those that have offered it less than half as much as another. It cannot see a flood on other coordinators. Sparing every role without
a recently delayed query would see that, but at scale 10 it would admit the first 250 wide queries of an overload, 17 s of arrivals.

These three changes have unit tests, and no measurement of their own.

## Twice the peak rate on a slice

Six workers at scale 10 on a shared machine, with the minimum of 40 workers lowered. 160 queries/s had a p99 of 1.4 to 1.7 s, and 220 were too many. Each column is one run of 60 s, directly after a lower rate.
The second also checked the reads of the last 8 s again when shedding began, as the [throttle of a role](shedding-by-owner.md) does.

| | 320/s, `5c5fc049` | 320/s, with the second check | 400/s, `5c5fc049` |
|---|--:|--:|--:|
| Lookups answered, % | 99.4 | 98.8 | 85 |
| Dashboards answered, % | 98.8 | 98.1 | 73 |
| Their p99, s | 4.1 | 5.1 | 15.0 |
| Drill-downs, sweeps and heavy queries answered, % | 94, 43, 39 | 89, 27, 19 | 49, 18, 16 |

The costly classes keep over a third of their peak throughput, and the cheap ones miss their aim. The second check gained nothing, and was discarded. The backlog of the first seconds drained only once cheap reads were refused,
so the exempt reads alone probably fill a slice, whose workers each coordinate 42 times as many queries as the fleet's. We therefore did not tune the exemption on it.
