# Reading earlier versions, and UNDROP

Removed files already stayed on the workers for `deletion-grace-period`, but nothing recorded which table had had them when.

| Where the history could be | Why not |
|---|---|
| Old snapshots in each worker's memory | Lost at a restart, and they retain every replaced tail manifest |
| Replay of the delta log from an old checkpoint | Workers keep 1 MB of it, and a worker that catches up by manifests has none |
| The adding and removing version as attributes of each file | Paid forever by every file, and manifests of a bulk change are built before its version is known |
| **An undo log in the replicated state** | Chosen. Any worker can answer, also while the catalog is down |

A file id contains its write's id, so an append needs only 16 bytes that say which version closed the write. Removals keep the
manifests that were retained anyway. A table at version V is its current files, plus those removed after V, minus those of writes closed
after V. The deletion record of retired files also ends the history before it, so the two cannot disagree.

The session's worker gives a commit its time, which adds 9 bytes to the delta. The catalog leader's clock was rejected because
`AS OF now()` could then miss the session's own last commit. A time maps to the version before the first later commit, so clock skew can hide a
commit from before that time but shows none whose worker dated it later.

## What UNDROP changed elsewhere

- Repair ignored retired files, so a table could have come back without replicas. Repair now copies them too, but a failure does not
  block it: dropping the partition of a lost file is the documented way to unblock a repair.
- Workers deleted purged files at once, since a recovery that lost the purge only repeated it. Now an `UNDROP` could follow
  instead, so they wait until the purge is durable. That wait masked the simulation's planted defect for purges, which now disables both waits.
- The first version cleared the history at every forced epoch. A test that wiped the first worker's disk while all nodes were down
  then lost its dropped table. Only an upgrade and a restore clear it now.
