# The runtime's scripts after its fixes

The 22 scripts of the runtime's bugs ran once each at 1db25b18, two at a time, at load averages of about 120 to 200 on 32 cores. 21 passed.

| Run | Result |
|---|---|
| `alter_pushes_whole_table_to_subscribers.py`, variant `sort-by` | Exits with 1: 214,444 B, or 1.8 times the load. Its limit of half the load cannot be met by a rewrite ([runtime-8](bugs/runtime-8-alter-sends-data-per-file.md)) |
| Its variants `retype` and `drop-column` | 57 B and 53 B, in one version each |
| `hung_worker_disk_blocks_other_coordinators.py` with a fault of 130 s | The longest statement took 11.2 s |
| 1,000 sessions on three heap sizes | See [runtime-1](bugs/runtime-1-burst-of-scans.md) |
| `bin/benchmark freight local --configuration small` with heaps of 1 GiB, at e01ec727 and a load average of 40 to 80 | 10,846 queries at 60 a second: none refused, failed or wrong, and a p99 of 25 ms. The larger configurations were not run |

## After the fixes for blocked disks

Each ran once, without the AOT cache, at load averages of 25 to 140.

| Run | Commit | Result |
|---|---|---|
| The 22 scripts | bbdd4c15 | 21 passed. `sort-by` exits with 1, at 214,439 B against 121,016 B for the load |
| `retype`, `drop-column`, and the blocked disk for 130 s | d438fdea | 57 B, 52 B, and a longest statement of 10.3 s |
| 1,000 sessions on four heaps of 512 MiB, 1 GiB and 4 GiB | d438fdea | 271, 353 and 414 right answers; all others ended with their timeout of 20 s, the last after 21.3 s. No worker was declared dead or logged an `OutOfMemoryError`, and all memory and permits returned |
| The 11 memory cases, on four heaps of 1 GiB | d438fdea | No statement failed, and no incarnation changed. Their answers were not compared with a reference |
| Freight, `small`, with heaps of 1 GiB | d438fdea | 10,529 queries at 60 a second: none failed or wrong, and a p99 of 53 ms |

**Still outside the memory budget** are some temporary copies of single values ([runtime-33](bugs/runtime-33-uncharged-copies.md)).
