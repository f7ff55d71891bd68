# Recovering on evidence

**Problem.** Release `dbed90a` lost acknowledged commits under default settings. With three machines, one old disk turned four
rows into one, and the intact machine then discarded its copy. The schedules were derived from the code; 599 random faults on real
processes and 1,000 simulated seeds had found nothing.

## Why the earlier rules failed

There were three rules, one each for elections, the leader and the fence. Each was safe in its first clause, and then had a
second one that restored availability.

| Earlier rule | What it assumed | Counterexample |
|---|---|---|
| After 2 s, two replicas elect a leader if a quorum of witnesses is connected, restarted or not | A replica's disk and a witness's disk do not go back together | They are on one machine, and usually on one disk |
| After 3 s, a leader serves if it was seeded, or if all three replicas have compared logs | Witnesses that are silent for 3 s hold nothing | They are still booting. Three restored or two empty replicas compare nothing useful |
| Answers of all witnesses pass the fence | At most one witness has lost its disk | One old and one empty disk, while both intact catalog replicas are down |
| The higher epoch, then the higher version, wins | Positions are on one line | Refused writes raise a fork's version. A foreign disk has any epoch |
| A removed witness without a connection has applied everything | No connection means no process | It is frozen, and later completes a read quorum |
| A commit without sync needs a majority of replicas | The witnesses will soon have it | They are cut off; then one holder reverts and the other is down |

The common mistake is that silence and rank were taken as information. A timeout says nothing about what the silent node holds,
and a larger number says nothing about containment. The last step made it permanent: a worker replaced its history by any that
outranked it, and derived file deletions from the difference.

## Why the earlier tests failed

- The simulation and the history checker both allowed **one outdated disk at a time**, "either a worker's or the catalog's". That was
  written down as the fault model, but it was the assumption of the rules, so the tests could only confirm them.
- The simulation had an ideal log with `isTrusted() == false`, no seed after the start, and no voting barrier. Both timeouts were unreachable in it.
- Faults were drawn independently and healed within seconds. The loss needs a lagging node, a commit, a lost disk and a late
  return, in that order. Its probability per random fault is tiny, but an enumeration of six nodes has only thousands of cases.
- Tests asserted availability after each fault. Every fallback had been added to make such an assertion pass.

## The design

`RecoveryRule` is one function of the nodes' states: silent, empty, restarted or continuous. It need not enumerate the sets of
holders, because the weakest majority of each group is the worst set; a test compares it with the enumeration for all 92,820 inputs.

| Question | Options | Choice |
|---|---|---|
| How to test containment beyond the log's retention | Keep all chain hashes: 8 B per version forever. Use commit ids: only 32,000, and no bookkeeping. **A random id per epoch:** one leader writes an epoch, so the list of epochs and their first versions decides, at about 20 B per election | Epoch ids. Commit ids decide for data that precedes them, and tell a harmless branch from a fork |
| Commits without sync | Make recovery wait for both replicas of every majority: a restarted replica plus a dead one would then block although all witnesses run. Wait for one witness: a single replica would need all witnesses at every restart. **All three replicas, or the witness majority, whichever is first** | The last. Any two replicas include an intact one, so recovery is unchanged. The cost: with one replica, or one down, such commits need the witnesses |
| A restarted witness while the catalog is down | Never counts: two sequential restarts of three workers stop reads. **Counts after passing the fence** | The latter, which needs `ReportValidator`: see below |
| An empty disk that has copied a stale peer and restarts | It looks like an intact disk | A marker file until it has caught up |
| A removed, frozen witness | Stands in for a missing vote: stale reads. Never lowers the majority: writes stay blocked | min(majority, remaining), [later replaced](witness-removal.md). Repliers that were all paused do not suffice by themselves |
| A forked worker | Exit: a supervisor restarts it in a loop, and the alert is gone | It stays up, disconnected, with `/health` |

Removing one of three frozen witnesses of five cannot unblock sync writes. The three are a read quorum, and behind a partition they
cannot tell this from an outage of the catalog and two witnesses, through which they must serve.

Two races follow from letting recovery trust a live answer. A witness reports a commit, reverts, and recovers from two others that
lack it; one of those then applies it, and the leader has "a majority". And a deposed leader collects reports after the witnesses
have told its successor a lower version. One mechanism closes both: a witness counts its answers to recovering nodes, and when that
count or its incarnation changes, the leader discards all reports, confirms its leadership, and asks again. Ordinary commits pay nothing.

## What the joint simulation found

All scripted schedules passed on real processes before the simulation existed. Its first 12,000 schedules then found four more defects.

1. **Two restarted followers revived a deposed leader.** They had elected another one and forgotten that term. Comparing with all
   three replicas looked complete, they caught up with the old leader, and no verification ran. Now a replica jumps to an unused
   term unless a majority of the group already votes. Requiring a caught-up majority was too strict: a third replica that started just
   after the others deposed their new leader.
2. **A late replica never joined.** It had jumped above the term of a leader that was waiting for it, and answered with an error
   instead of its term. This appeared only once the first fix made jumps common.
3. **A state without witnesses satisfied the rule.** A worker that is no witness never fsyncs, so after a power loss it can be at
   the cluster's second version. An empty catalog adopted that. The same hole let a forgotten `bootstrap` flag found a new cluster.
4. **Files were purged for a commit that a recovery could undo.** A compaction that no witness majority had was lost with the
   catalog's disk after the grace period, and the surviving history named deleted files. Purging now waits for the witnesses.

In 3 of the next 20,000 seeded schedules the cluster waited correctly, but its message blamed the wrong side, and the simulated operator
who followed it wiped the good disks. In two, an old catalog disk had brought back a branch with unacknowledged commits. The
catalog now says when it is itself the fork, and then suggests no `--without`.

One wrong guess: a replica that had set its log aside first counted as silent, since that log might hold a commit. But it can never
stop being silent, so clusters with all nodes up waited forever. Its log was passed over only with evidence, so it counts as empty.

Known limits. If all holders of a *change of the witnesses* lose it, later commits on the new set are hidden, because nobody
knows whom to wait for; the new witnesses then halt. A foreign catalog directory without a cluster id can win an election. It does not
serve, but the two other replicas set their logs aside, and recover from the witnesses once it is gone.

## Cost

Five workers and three replicas on an idle 32-core machine, one JDBC session, before and after the change. Each latency is the
median of four alternating runs' medians, with their range. The failover rows are 18 samples each from `FailoverTimeTest`.

| | Before | After |
|---|---|---|
| `CREATE SCHEMA` with sync | 6.9 ms (6.4 to 7.3) | 6.8 ms (6.2 to 7.3) |
| The same without sync | 4.3 ms (3.9 to 4.8) | 4.5 ms (4.2 to 5.1) |
| Read of an empty table | 0.64 ms (0.58 to 0.69) | 0.67 ms (0.64 to 0.69) |
| The same with both services down | 0.49 ms (0.47 to 0.52) | 0.49 ms (0.47 to 0.51) |
| First write after the leader is killed | 1.24 s (0.97 to 1.60) | 1.21 s (0.88 to 1.48) |
| First write after the leader is frozen | 1.36 s (1.04 to 1.54) | 1.29 s (0.82 to 6.07) |

The one sample of 6.07 s is not explained; the next highest was 1.49 s. It did not recur in 60 further failovers (at most 1.8 s),
which ran after a late replica had stopped deposing a new leader. [history-checker.md](history-checker.md#suspicions) has a cause that was found later.

## Commit and read latency beside `dbed90a`

Five local workers on an idle 32-core machine, one client, three alternating runs on `4014d63d`. Mean ms per statement: the median run, and the range.

| | `dbed90a` | Now |
|---|---|---|
| First 300 one-row `INSERT`s, two series | 22.0 (21.6-24.1); 25.8 (24.1-27.8) | 25.1 (24.7-28.4); 27.5 (26.1-29.5) |
| `INSERT`s 901 to 1,200 | 17.8 (16.7-18.2) | 16.6 (14.5-18.3) |
| `CREATE TABLE`s 901 to 1,200 | 6.7 (6.3-8.2) | 7.2 (5.9-7.9) |
| A small read with both services killed | 3.6 (3.2-5.3) | 1.7 (1.4-2.0) |

The first series alone suggested a slower commit. The second, longer one shows that the difference is in cold code only.
