# The path of a small query on a mostly idle coordinator

**Problem.** On the fleet a dashboard took 10 ms to plan, and 0.6 ms in a busy JVM. Longer warm-ups and other compile thresholds
had changed nothing (`slow-and-hot-workers.md`).

**Method.** Ten one-core machines at scale 0.08, with 4 to 8 queries/s, show the same planning times as 250 for a twentieth of
the cost, since what matters is the rate per coordinator. Thread priorities changed every 2 s by the wall clock on all machines,
and queries were grouped by their arrival time. That removes the JIT's drift, which had hidden every earlier effect. JVM options
need a restart each. One run per row, of about 110 dashboards; answers were not checked.

## Where the time goes

A lookup of 21 ms on two workers, as medians:

| Step | ms |
|---|---|
| Client to coordinator and back, with TLS, three thread hand-offs and parsing | 6.8 |
| Planning | 2.7 |
| The rest of the fence's round trip | 2.3 |
| Scheduling and dispatch | 2.2 |
| Start message and report on the network | 3.5 to 4.8 |
| Decoding, compiling and scanning on the worker, and merging | 2.9 |

A round trip between two idle machines takes 3.5 to 5 ms, so the three of a lookup are a floor of about 12 ms.

The profile of the planner is flat. Its largest entries are interface dispatch (6%) and the adapters between compiled and
interpreted code (5.5%), and 22% of its samples are in the interpreter. Its thread waited for the core as long as it ran.

**The cause that had been missed:** in the first minutes C1 used more processor time than the coordinator's request threads, and
C2 six times as much. A query triggers these compilations itself, so they run exactly while it does. That is also why lower
thresholds alone had made planning slower.

| Median, ms | Dashboard | Its planning | Lookup |
|---|---|---|---|
| C1 at nice 0, C2 at nice 10 | 34.0 | 9.9 | 21.7 |
| Same run: both `SCHED_IDLE` | 28.5 | 7.3 | 20.5 |
| Same run: both `SCHED_BATCH`, at nice 12 and 19 | 30.8 | 8.0 | 20.4 |
| New run, closer to the start: both `SCHED_IDLE` | 30.9 | 7.4 | 21.8 |
| Same run: C1 `SCHED_BATCH` at nice 4 | 33.6 | 9.2 | 22.3 |
| `SCHED_IDLE`, and C1 from the 12th call instead of the 200th | 28.5 | 7.0 | 20.2 |
| The same, with an AOT cache trained on 700 more rounds of small queries | 27.6 | 6.2 | 19.4 |
| `SCHED_IDLE`, early C1, and no C2 | 24.8 | 5.0 | 17.5 |

**Choice.** Early C1, 150 more rounds of training, and both compilers `SCHED_BATCH` at nice 10; C1 only after the worker has run 200
attempts. `SCHED_IDLE` gains a little more, but on a busy machine it would starve a compiler that holds a lock of the JVM. No C2
would halve the speed of large queries. An unprivileged process cannot raise a priority again, so the policy cannot follow the load.

## Not built

- A cache of plans. Literals decide pruning, estimates and join order, and the workload's are fresh each time. A plan for equal
  literals is stale after 0.4 s, the time between commits.
- Polling three witnesses instead of five. It would save about 1 ms of the coordinator's core, but a lookup already waits for the
  fence, and would then wait for the slowest of three instead of the third of five.
