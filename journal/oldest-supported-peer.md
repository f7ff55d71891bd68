# The oldest supported peer

**Problem.** A new cluster started at feature level 2, and a rolling upgrade could keep it there. Eleven producers of commits and
plans so had a branch for old levels, and four callers had a fallback for peers without a handler. The branches ran for a second
in each new cluster, were hardly tested, and one of them could lose a file ([operations-67](bugs/operations-67-file-committed-during-removal-below-level-4.md)).

**Constraint.** `6b86ebf` (level 2) and `6e1d1183` (level 5) send the same handshake, with protocol version 3. Only the second must
work beside this release.

| Option | Result |
|---|---|
| Raise the minimum protocol version | Refuses `6e1d1183` too |
| Accept version 3 only while the node's own metadata has level 5 | An empty catalog replica replays the log from level 2, and would disconnect from the leader that feeds it |
| The leader raises the level at once | One upgraded replica that wins an election would stop every other node, with no way back |
| Decide by the levels that nodes report, and by the level in the metadata | Chosen |

**Rules.**

1. A leader adds the rise to level 5 to the entry that starts its epoch, so it takes no commit below that level.
2. It waits instead while a running worker or replica reports a lower level. Stopped nodes are not awaited: they refuse the metadata when they return.
3. A worker sends no commit while its metadata is below level 5. Under an old leader, an upgraded follower would apply a
   verification that the leader rejects, and the catalog would fork.
4. A worker's fence does not count a witness that reports no stable position.
5. A new cluster starts at the highest level.

A node that waits names the full stop in its log, in `/health` and in the error of a write. A replica also writes a snapshot after a
commit that raises the level, so it replays the former semantics only until then.

**What stays.** `approx_count_distinct` keeps its former hash under its plain name, since a coordinator of `6e1d1183` below level 3
plans it, and two hashes in one query would count a value twice. `RemovalGuard` still accepts 57P03, which a starting worker answers too.

**Checked** once by hand, on a three-worker cluster of `6b86ebf`. An upgraded worker refused an `INSERT` after 12 s with the message, while the others
went on writing. Its `/health` had the message, with status 200. With all catalog replicas upgraded and two old workers running, the leader waited
and named one of them. After a full stop the level rose to 5 and then to 6, and the table had exactly the acknowledged rows. Going back on one node
first needs the deletion of its `membership` file, as from `6e1d1183`.

## Release 0.7: only 0.6 is a running peer

**Problem.** 23 constants of `Feature` and about 45 checks existed only so that a plan, a start message or a statement stayed
readable by workers of 0.4 and 0.5. Each redesign of plans and scans would have had to carry them.

0.4, 0.5 and 0.6 all send protocol version 3, so the handshake still cannot tell them apart.

| Option | Result |
|---|---|
| Raise `MINIMUM` to 7, and keep serving reads below it | Keeps every check in the optimizer and the start message, which is the code to delete |
| Fail each fence below level 7 | After a full stop, a worker can open its SQL port before the leader's rise reaches it, and would fail statements instead of waiting |
| Open the SQL port only from level 7 | Chosen. One condition, and the documented rolling procedure stops at its first machine, since `/health` stays 503 |

The cost: after a full stop from 0.5, workers serve only once the catalog has served. An upgraded worker still runs the fragments of a
coordinator of 0.5. It refuses the two messages of 0.4 that it would otherwise misread: an untagged file list, which would be a scan of no files,
and a subscription to replica reports without deltas.

The checks that decide a replay stay, and so do those of `SqlFunction` and `LiteralBinder`, which read stored functions.

**Checked** once by hand, on three workers of 0.5. An upgraded worker stayed at 503 with the reason, while the others read and wrote. After a full stop the level rose to 7 and then to 8, with all rows.
