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
