# Removing witnesses

**Problem.** On separate machines, three of five witnesses were cut off and removed with `nyala node remove`. Sync writes
resumed, and the clients of the three read version 11,274 instead of 11,328. The rule was "a majority, or all that remain", which
takes a removal as evidence that the process has ended.

## Why no plain command can unblock the writes

Let Q be a read quorum of the witnesses, and compare two runs.

- A: the catalog and the other witnesses are down. Q must answer reads: `dbed90a` did, and issue 12 allows no regression.
- B: Q is cut off from them. An operator removes members of Q, and a sync write is acknowledged.

Q receives the same messages in both, so it answers in B too, without the write. The catalog cannot tell B from a run in which Q
is frozen or killed, either: a partition can drop packets, accept connections or reject them. So it must refuse the write in those runs too.

`removed_witness_reads_stale.py` is the frozen run, and asserts that its `DROP TABLE` succeeds. A design that passes it either has the stale
read of B, or fails reads in A. For example, writes to 2 of 5 and reads from 4 of 5 pass, but stop reads when the catalog
and two witnesses are down, and a commit would no longer be on a majority of the witnesses. The script also restarts all catalog replicas
while the three are frozen. Two restarted replicas and three silent witnesses are a possible set of holders with only two answers, so the recovery rule
forbids serving at all, and today the script already ends at `node remove`.

## Options

| Option | Why not, or why |
|---|---|
| Warn in `node remove` | It was the first answer. The stale read remained |
| Frozen workers notice their pause and refuse | Kept, as a second protection. It does nothing for workers that run |
| Take "connection refused" as proof that the process has ended | A firewall's REJECT rule gives the same error |
| Leases | Reads stop in run A |
| Refuse the removal that completes a read quorum | Removal also starts the repair of files, and is harmless if it does not affect quorums |
| `node remove --force`, with a fourth lifecycle | It needs a feature level. And removal is refused if the lost workers have the last replica of a file, which is likely with three of five |
| **`nyala recover --powered-off`** | Removal has no effect on any quorum. The statement is kept in the leader's memory for 10 s, and a report of the worker revokes it |

The statement only lets the remaining witnesses confirm a *change of the set*. Every acknowledged sync commit is then on a real majority
of a set, as the recovery rule assumes; the old rule broke that too.

## What followed from it

- A removed worker exited as soon as it applied its removal. Its vote is now needed, for example with two workers, so it exits only
  once it is in neither the current nor the previous set. Removed workers that return from a partition thus unblock the writes.
- With one dead witness of three and one being removed, the planner kept the dead one in a set of two, of which it is a read quorum.
  It now keeps a lost witness only beside two responsive ones.
- `CALL system.set_worker_lifecycle` with `sync_mode` was acknowledged without the witnesses. It is now refused like any sync write.
- The test on real processes found that `node remove` failed with one catalog replica and a lost majority: its exemption from the
  witnesses had not allowed for the commit time that every SQL commit carries.

The simulation removes one to five isolated witnesses of 2 to 8 workers: sequentially, concurrently, with a replacement between
removals, and during a replacement. With the old rule planted (`REMOVED_WITNESS_MAY_RUN`), it finds the stale read.

An independent reader then declared all five witnesses of seven workers powered off, and later started them with an old catalog disk while
the new witnesses were down. They served without an acknowledged write. No old witness has the change of the set, so no rule can see it.
Refusing the command when no witness remains would block such a cluster for good. The command and the fault budget now name this risk.
