# Query attempts as a simulated state machine

**Problem.** The code that decides promises P1 and P4 read the system clock, parked in real 40 ms ticks, and was changed by the
session thread, the control loop and pool threads. Only tests with real processes reached a retry or a race. One defect was
known: a second attempt that ran out of memory failed a query whose first attempt was healthy.

| Option | Why not, or why |
|---|---|
| Events in, a list of actions out | The simulation would test the decisions, but not the exchange, where a row is counted once or twice |
| Confine the supervisor to the control loop | Placing 10,000 files and encoding 250 starts takes 50 ms, during which no heartbeat would leave |
| **An event queue per query, run by the session's thread; time and I/O from `RpcTransport`** | That thread was parked anyway. The real supervisor, fragment host, exchange and membership run on `SimulatedTransport` |

Only the execution engine is a model. A scan emits rows that derive from its file id, so the result shows how often each file counted.

A successful report does not wake the session's thread; it waits for the next tick or for the root's report. It is posted before
its inline rows are delivered, so the statistics of every sender precede the end of the root fragment. The former order, with two
threads, is the likely reason why `scanned_row_count` was sometimes short.

**No failure ends a query while another attempt runs,** not even an error of the statement. A division by zero recurs in the
other attempt, so this costs little, and it needs no list of the errors that depend on resources.

`AttemptScheduleTest` injects a kill, a pause, a partition and a cancel at 30 moments each of three plan shapes.
`AttemptSimulationTest` draws concurrent queries and faults from a seed. Neither found a further defect in the former logic.

## Honest counts

- `cpu_ms` was the elapsed time of slices. It is now the thread's processor time, and the rest of a slice counts as waiting, so
  the load figure is unchanged. On the fleet a heavy query went from 8,400 to 5,100 ms, and a sweep from 1,230 to 850.
- The 5,000 instances of a sweep were mostly tasks that found their input exhausted. An instance now counts only if it read a
  row, and yields after its first batch while others have no thread. With a partial aggregation per instance, a sweep's p50 rose
  from about 180 to 270 ms (different restarts), since the coordinator received every group 23 times per worker. Such instances
  now borrow one table per thread.
