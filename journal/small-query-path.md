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

## Less work in the planner

Four one-worker clusters ran at once, two of each build, with one freight query every 60 ms from their start.

| Change | Effect |
|---|---|
| Thirteen rules run only on plans with a matching operator; traversals build no list for one input; `DataType` and `Literal` have written `equals` methods; eager aggregation skips plans below 5 ms | Median planning of queries 241 to 300 fell from 1.99 and 1.93 ms to 1.83 and 1.71 ms |
| A manifest's reader gets only its header. Protocol Buffers copies a direct buffer whole, so the first query after each commit copied every manifest of its table | That was a fifth of the pruning time in a fleet profile |
| `Tier0ProfileDelayFactor` of 1 or 0.2, or `AOTCompileEagerly` | None. Not kept |

The guess for the first row had been 25%. Interface dispatch has 11% of the cold profile, and creating lambdas in C1's code, which calls
into the JVM, 5%. No method of the planner has more than 1%.

## Prepared queries

| Option | Verdict |
|---|---|
| A generic plan with parameters | Not built. Values decide pruning, estimates and join order |
| A plan per text, values and metadata version | Not built. It is stale after each commit of any table, and would need its own checks of privileges, views and the search path |
| **Analyze each time, and look up the optimizer's result by its inputs** | Median planning of 20 freight queries: 0.87, 0.80 and 0.76 ms by `EXECUTE`, against 1.83, 1.42 and 1.26 ms as text |

The optimizer reads only the analyzer's plan and its `PlanningContext`, so that record gives the cases. `PreparedPlanTest` has those that can change an answer.

| Input | Treatment |
|---|---|
| Names, views, search path, temporary tables, privileges, parameters | Resolved by analysis, whose plan is in the key |
| The snapshot | Read only for the scanned tables, whose immutable versions are in the key |
| Time zone, disabled rules, worker count, memory limit | In the key |
| The clock and functions of the session, which are folded into literals; volatile functions | Not stored |
| Key queries, which keep the statement's context | Not stored |

An execution with new values, or on a changed table, is planned in full. Statements that are not prepared bypass the lookup.

## Not built

- Polling three witnesses instead of five. It would save about 1 ms of the coordinator's core, but a lookup already waits for the
  fence, and would then wait for the slowest of three instead of the third of five.
