# Shedding the role that overloads the cluster

**Problem.** On 250 workers at scale 10 (`013cbca7`), a role with 70 queries/s had a p99 of 541 ms alone. Beside a role that offered 700 queries/s from 10,000 sessions,
2,585 of its 4,801 queries failed, and workers held up to 983 queries. The code shows four causes.

1. A step in the rate counts as a warm-up, in which no shedding begins. After a step to eleven times the rate, that can last over a minute.
2. Reads below 8 ms per worker were exempt, and those of the greedy role alone exceed the capacity.
3. A lasting backlog ended the exemption of the light role.
4. A coordinator judged roles by the cost that they had offered to it. The light role sends it 0.3 queries a second, so one heavy query reverses that order.

| Option | Verdict |
|---|---|
| Keep the light role's exemption in a backlog | Its queries would time out instead. Not built |
| A bound on the greedy role's running queries per coordinator | The least bound, one, is 250 queries in the cluster, and about 20 use the idle capacity. Not built |
| A probability that is a function of the load | Admitting a twentieth needs a high standing load, or a gain that oscillates. Not built |
| Demand per role in the heartbeat | Unnecessary: wide queries reach every worker, so its own queue is a sample of the cluster's |
| **A level per role, with integral feedback** | Built as `OwnerThrottle` |

A role is identified once, by its demand on the coordinator's own worker while a third of the workers are overloaded. Afterwards its admitted demand resembles that of the others,
so its peak is retained for the comparison. Detection takes about 2 s, in which ten times the capacity queues 20 s of work. So reads of the last 5 s are checked again, and most are cancelled.

With one role nothing changes, except that 250 queries per processor on a third of the workers now end the tolerance for a warm-up or a lost rack.

## Result on a slice

Six workers at scale 10 on a shared machine, with the minimum of 40 workers lowered for the experiment. The light role sent 50 queries/s, first alone and then for 60 s beside 700 queries/s.
2% of the answers were checked, and none was wrong.

| | Before | With the throttle | And `STARVED_DEMAND_RATIO` 4 instead of 2 (`5c5fc049`) |
|---|--:|--:|--:|
| Light p50 / p99 alone, ms | 27 / 225 | 29 / 221 | 38 / 337 |
| Light queries that failed, of 1,804 | 409 | 0 | 0 |
| Their p50 / p99, ms | 954 / - | 87 / 1,538 | 84 / 1,850 |
| Greedy queries answered, of 25,406 | 2,948 | 4,540 | 3,536 |
| Highest load, queries per processor | 983 | 143 | Not read |

The p99 misses the goal of 1.5 times. A read is refused after it has been planned, and on a slice each coordinator plans 42 times as many as on the fleet: sessions took 21% of a processor, against 2%.

## Result on the fleet

One run of `dff88f46`, with 70 queries/s beside 700. No query of the light role was refused. Three of its 4,778 got no answer; all were sent to one worker, whose machine was lost during the run.
Its p99 was 3.4 s against 0.86 s alone, which misses the goal. Each second the greedy role got 280 lookups, 147 dashboards and 25 drill-downs.

The target load grows with the rate of starts, which the greedy role's cheap reads raise. A lower, fixed target should help the light role, but would keep throttling a role at a rate that the cluster sustains. Not tried.

**Left.** A role near the peak rate stayed throttled while another was active, until a [periodic probe](bugs/runtime-703-permits-and-throttling.md) was added. A flood of writes, or of reads with `max_query_attempts = 1` that need permits, is not throttled. Maintenance runs as the administrator, and so counts as a lighter role.
