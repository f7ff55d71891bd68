# The promise check of 0.6

A model tester that wrote none of the product recorded clients on 7389761f, with [its own checker](../testing/checker/README.md), on four cores of a loaded machine.
No read was wrong or stale, and no acknowledged write was lost. Each kind of fault ran only a few times. Its three bugs, commit-1120 to 1122, came from reading the code, and the checker's short requests show none of them.

| Run | Workers | Faults | Reads | Acknowledged writes |
|---|--:|---|--:|--:|
| 1, the earlier checker | 6 | Kills, partitions, old and empty disks, a removal | 5,360 | 4,673 |
| 2 | 3 | Power loss of a worker, on ext4 images | 440 | 532 |
| 3 | 6 | `recover --powered-off`, and `--without` after a power loss | 1,036 | 1,220 |
| 4 | 5 | 0.5 beside 0.6, with catalog restarts and pauses. One node was never upgraded | 4,098 | 5,425 |
| 5 | 5 | A whole rolling upgrade from 0.5. The feature level rose to 7 under load | 3,524 | 5,688 |
| 6 | 6 | Four power losses, "The worker's history" of a fork, an emptied catalog replica | 1,234 | 1,066 |
| 7, with `compaction-delay = 2s` | 3 | Cut clients, connection resets, short pauses | 5,859 | 5,698 |
| 8 | 5 | Three worker removals, short pauses and partitions of most witnesses | 2,466 | 3,168 |

- Run 3 ends with FAIL for two defects of the checker, both fixed: a labelled retry changed its protocol and so its text, and a fault connected before its worker served. It has no final reads.
- "The cluster's history" of a fork recovered once, but that run stalled later and its record was not checked. The cause was a blocking connect that held the GIL. The earlier checker has the same call.
- A catalog replica cannot be removed, so the checker replaces it with an empty one.
- The checker detected 56 of 56 planted violations (28 plants, twice) in each of two records. It allows fewer SQLSTATEs than the earlier one, and has a new rule for three replicas after a recovery.
  One rule is wider: the limit of 15 s applies to each statement of a request. `mypy --strict` passes.
- G25 held without the health service: two holders restarted with empty disks during a transaction, and all three had the file after `COMMIT`.
