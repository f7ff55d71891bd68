# Bookkeeping that a recovery may undo

**Problem.** The [recovery rule](recovery-rule.md) keeps commits. An abort, a write id and the start of an epoch are not commits,
so a recovery may drop them, but workers acted on them at once. Three schedules were derived from the code, and each failed in the
joint simulation at its first seed. Hundreds of thousands of enumerated and seeded schedules had missed them, because their clients
nearly always commit something next, which makes everything before it durable.

| Scenario | Disks | Result |
|---|---|---|
| `ABORT_IS_LOST_BEFORE_THE_COMMIT`: one holder applies an abort, the catalog loses it, and the commit arrives | One old, of a single replica | An acknowledged file is deleted on that holder |
| `LOST_COMMIT_RETURNS_AFTER_ITS_ABORT`: a commit survives on one stopped worker, its write is aborted, and the next leader adopts that worker's history | The same | The table names a file that every holder has deleted |
| `EPOCH_WITH_AN_OPEN_WRITE_IS_LOST`: two epochs start from the same state | Two old, of three | Two open writes have id 2050, and so the same file names |

| Option | Why not, or why |
|---|---|
| Make every abort a sync commit | Deletion would still precede the acknowledgement, and an abort could not proceed without the witnesses |
| Abort all open writes at each epoch | Fails every transaction at a failover, and leaves the second schedule |
| Each holder commits a marker before it deletes | One aborted write on 250 workers would send 250 commits to 250 subscribers |
| Skip a random number of write ids per epoch | Only improbable, and 35 bits allow 65,000 elections at a range of 2^20 |
| **The leader tracks the prefix before its last acknowledged commit, and appends an empty commit if something outside it must be durable** | Exact, and no new operation in the log |

A worker asks once for all of its pending deletions, and only if it has such files. A write id is handed out only below the
prefix's next id plus the 1,024 that every epoch skips. Clients' commits extend the prefix, so the cost is one empty commit for the
first write of an epoch, and at most one per abort that left files. It was not timed by itself.

A write without `sync_mode` needs only the durability of its own kind, or it could not begin while the witnesses are down.

Object ids are not covered. A block of 64 can still be handed out twice after such a loss; creating an object with an id that
is in use fails with 40001.
