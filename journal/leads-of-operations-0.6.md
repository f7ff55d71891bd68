# The leads of operations for 0.6

Model testers had listed these. The first five are from [the state of 0.6](state-of-0.6.md), and the others from a test of the operator's tools on 0.5.

| Lead | Result |
|---|---|
| Repeating `cluster start --restore` after it has seeded | No loss. With the nodes' ports in use, the command failed and its repetition succeeded. Once nodes may have served, a repetition is refused, since it would delete their catalog. That error had no hint; it now says that a plain `cluster start` goes on with the restore |
| `backup list` does not mark damage | Fixed: [operations-1080](bugs/operations-1080-backup-list-hides-damage.md) |
| Removing two workers in one transaction may skip checksums | No defect. `CommitGuardTest.aRemovalOfTwoHoldersInOneCommitVerifiesTheChecksumOnTheThird` corrupts the third replica. With the two stopped the removal is refused, and with them running the replica is restored first |
| A certificate can outlive its authority | Fixed: [operations-1164](bugs/operations-1164-certificate-outlives-authority.md) |
| Failed AOT training is never repeated | Intended, by the code: each start would otherwise repeat up to three failing runs of 30 to 90 s. Nodes start without the cache, and `bin/aot-cache` repeats the training. The manual now says so |
