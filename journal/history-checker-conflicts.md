# Which errors the history checker accepts without a fault

Four extensions of the workload had each widened what the checker accepts. A model developer narrowed it again.

| Accepted before | Now |
|---|---|
| 42P01 on a write of `ledger` | Never. A commit verifies the names that it resolved, so a replaced table gives 40001 |
| 40001 on any write other than a load, an append or a `COPY` | Only if a write that can conflict with it was acknowledged meanwhile, or has an unknown outcome. Temporary appends, `UNDROP`, `ALTER` and row changes under `READ COMMITTED` conflict with nothing |
| A failed read of an earlier version during any fault | The rules of other reads: it must survive faults of the services, and with retries one of another worker |
| A cacheable read whose content no version had, if it was in order within its session | Of two contents of a set, one must include the other |

`HistoryTest` has a history for each row. Two runs of `HistoryRunTest` of 240 s, with seeds 4101 and 4102 at load averages of 80 to 170, had no violation of these rules.
