# A query's cost outside its operators

**Question.** What keeps 250 one-core workers at scale 1 from 2,000 queries/s? The figures are from one run of `9fe01f71` at 1,200 queries/s: thread times of the median worker, and a merged profile of 14 workers.

| | % of a core | Of which, in % of the JVM's samples |
|---|--:|---|
| Query thread | 34 | Reading and verifying pages 5.0, opening files 2.8, compiling and ending fragments 3.5 |
| The tunnel and the kernel outside the JVM | 21 | |
| Idle | 16 | |
| Stolen by the host | 9.5 | |
| Control and data loops | 5.7 | Writing frames 3.9, parsing start messages 0.5, sweeping ended attempts 0.15 |
| Compilers | 5.2 | |
| Collector | 2.2 | |
| Sessions | 2.1 | Planning 1.4, scheduling and dispatch 1.1 |
| Virtual threads | 2.1 | Decoding start messages 1.0, the scrub 0.9, finding changed tables 0.4 |

A worker sent 900 packets a second beyond the tunnel's own, or 190 per query. By `freight plans`, and with TCP's acknowledgements, about 75 are starts and reports, 85 streams, 20 second reports and 15 the fence.

No item outside the operators and the network reaches 3% of the core, except the compilers. What limited the rate was imbalance: [the witnesses](fence-delegates.md) were saturated.

| Change | Gain |
|---|---|
| [Delegates](fence-delegates.md) | In the simulation at 1,500 reads a second, a witness gets under a quarter of the polls |
| [Compiler thresholds](compiler-tiers.md) | Half of C2's time in the first minute |
| Changed tables are found by one stamp per 64 relation ids | It compares 190 stamps instead of 12,000 tables. Not timed |
| An ended attempt leaves only its id in the exchange | No sweep over 30 s of attempts. Not timed |

| Not built | Estimated gain, % of a core | Why not |
|---|--:|---|
| No acknowledgement of a stream's last frame | 4 | The coordinator would have to verify links when an attempt stalls, which delays the detection of a silent one |
| A sender holds its report until its streams are acknowledged | 1 | Backup scans and hedging would see it as late |
| Cached file descriptors | 1 | A deleted or replaced file would go unnoticed |
| Decoding a start message on the query thread | 0.5 | |

So 2,000 queries/s need about half of the operators' time and of the bytes that they shuffle. No change of the fixed costs can give them.
