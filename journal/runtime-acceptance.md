# The runtime's scripts after its fixes

The 22 scripts of the runtime's bugs ran once each at 1db25b18, two at a time, at load averages of about 120 to 200 on 32 cores. 21 passed.

| Run | Result |
|---|---|
| `alter_pushes_whole_table_to_subscribers.py`, variant `sort-by` | Exits with 1: 214,444 B, or 1.8 times the load. Its limit of half the load cannot be met by a rewrite ([runtime-8](bug-runtime-8-alter-sends-data-per-file.md)) |
| Its variants `retype` and `drop-column` | 57 B and 53 B, in one version each |
| `hung_worker_disk_blocks_other_coordinators.py` with a fault of 130 s | The longest statement took 11.2 s |
| 1,000 sessions on three heap sizes | See [runtime-1](bug-runtime-1-burst-of-scans.md) |
| `bin/benchmark freight local --configuration small` with heaps of 1 GiB, at e01ec727 and a load average of 40 to 80 | 10,846 queries at 60 a second: none refused, failed or wrong, and a p99 of 25 ms. The larger configurations were not run |

**Still outside the memory budget** are some temporary copies of single values ([runtime-33](bug-runtime-33-uncharged-copies.md)).
