# commit-1660: writes stalled for 30 s while two workers started (cause not proven)

**Found by** a model reviewer, in one [run of the checker](../promise-check-0.6.md#stricter-rules) on c3eb5886.

**Symptom.** Two of five workers had been killed, and the other three had become the witnesses. When the two started again, the successful writes fell from about 110 per 5 s to between 0 and 7, for 30 s.
Nine writes took 19 to 37 s, and others failed with 40003 or 57P03. The catalog and the three workers ran throughout, and the median read took 10 to 30 ms. No result was wrong or lost.
A second restart of two workers in that run, with a catalog replica, had no such stall.

**Likely cause.** The machine's disk, which all nodes shared with a full CI run and other clusters, at a load average of about 200.

| Evidence | |
|---|---|
| Commits, also of definitions, went on completing in groups that were 1 to 10 s apart | A slow `fsync` gives that, and leaves reads fast |
| An unrelated cluster on that disk failed a lock request with 57P03 in the same seconds | It had faults of its own |
| Eight minutes later, a write and `fsync` of 4 kB by another program took 1.1 to 3.2 s, 56 times in 130 s | Nothing measured `fsync` during the stall itself |

The catalog made both workers witnesses during their warm-up, the first 9 s after the stall had begun. The three running workers were a majority of every set, so by `SyncTracker` no commit waited for the two.

**Repetition.** A model tester ran `--workers 5 --faults worker_kill` twice for 240 s on 09e00c83, and the stall did not recur. In the second run, with 8 kills of which 4 hit two workers, no gap between acknowledged writes exceeded 0.9 s, and `fsync` took at most 28 ms.
No run had a slow disk, so the cause stays unproven. There is no fix and no test, since no defect has been shown.
