# Suspected defects of commits that did not show

Model testers had listed these as leads. Each was tried once with real processes, on a loaded machine.

| Lead | Trial | Result |
|---|---|---|
| 40003 instead of 57P03 when witnesses are lost before a commit is sent | Two of three witnesses were killed or stopped 0.2, 3 and 7 s before a `COMMIT` | Five gave 57P03 and took no effect. 0.2 s after a stop, the leader had not noticed the silence and appended the commit. It ended with 40003 and took effect, so no definite error would have been true |
| Locks, verification and labels between releases | Four clients ran labelled transactions of two `UPDATE`s, with deadlocks and lock timeouts, during an upgrade from 6b86ebf8, once with the catalog first and once with two workers first | All 259 and 249 transactions counted once. An upgraded worker refused a `TRUNCATE` beside a swap at every step. A worker of 6b86ebf8 keeps commit-1 until it is upgraded |
| A label's digest depends on `DateStyle`, `extra_float_digits` or `TimeZone` | Two tests of `LoadLabelTest` repeat loads and removals under other values | The first two settings change no output. A load or a removal of the same values is a repetition in any zone, and the same text with another meaning fails with 42710 |
| Contended updates starve | See [commit-13](bugs/commit-13-lock-queue.md) | They do not |
| Without `sock_diag`, a socket that a reading of `/proc` skips counts as acknowledged | `/proc/self/net/tcp` was read 799 times for 1,000 open sockets, while others were opened and reset | No socket was skipped. A probe needs three skips in a row, and a client that is cut off |
| Relays hide the close from the check of [commit-1122](bugs/commit-1122-abandoned-write-follows-empty-undo.md) | A `CREATE POLICY` waited for a lock behind one, two and three relays that pass on a FIN and a reset. Its client closed, with and without Terminate, and dropped the policy | None of the 12 took effect. A relay that absorbs every probe is [commit-52](bugs/commit-52-close-hidden-by-partition.md) |

After the fixes up to commit-51, a run of the small freight workload had 3,310 queries, 110 loads, 11 inserts and 11 `ALTER`s, and no failure. After those up to commit-57, one had 3,290 queries, 220 loads, 22 inserts and 22 `ALTER`s, and no failure either.
After those up to commit-61, one had 10,691 queries, 360 loads, 36 inserts and 36 `ALTER`s, without a failure, and all 20 original scripts of this area passed.
