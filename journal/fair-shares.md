# Equal shares for roles

**Problem.** One role's 200 scans of 8 million rows raised the p99 of ten light roles from 16 ms to over 4 s. Such scans count as short, and only the long lane
of the run queue knew roles.

The options were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| A share per role in each lane | A flood of short queries would still leave another role's large query an eighth of the slices |
| Always serve the role with the least use | With 400 analysts nearly every query has its own role. Lookups would no longer overtake sweeps, and workers would no longer run large queries in the same order |
| Use that decays exponentially | A tolerance that keeps that order gives two busy roles 70% and 30% |
| **One common queue, which a role leaves while it is 100 ms ahead of a waiting role** | Light traffic is ordered exactly as before |

An idle role falls back to 150 ms behind the least served waiting role, so its next 50 ms go first. A first design only ever advanced that clock by use. Light roles
would then drift over the whole range and delay each other on an idle worker, so idle time, and a twentieth of busy time, now repay everyone.

The first version starved the queries that a throttled role still had in the common queue. A model tester found that by reading (runtime-212).

A coordinator now starts a role's only query at once, and refuses only roles that fill their part of its queue. A disk serves roles in turn within each lane.

**Figures.** Five workers and their clients on six cores, beside two other benchmarks on other cores. Ten light roles send 60 checked queries a second. Three
alternating runs of about 15 s. The second commit has many other changes, and the three above were not measured apart.

| Light roles, ms | `6e1d1183` | `d9e109f9` |
|---|---|---|
| p99 alone | 17, 15, 16 | 18, 15, 22 |
| p50 beside the 200 scans | 855, 490, 971 | 15, 14, 15 |
| p99 beside them | 5,660, 4,539, 4,167 | 352, 219, 282 |
| Scans completed | 254, 325, 431 | 329, 462, 446 |

Two of three runs miss the target of 250 ms, and the cause of those slowest queries is not known. In one run on a busy machine, the p99 was 86 ms beside 200 distinct counts,
161 ms beside sorts, 102 ms beside writes and 83 ms beside groupings.

**Not built.** Memory and permits have no shares beyond the former reserve, and the encoding of loads is not charged. Shedding looks at a query's cost and not at its role.
Weights would divide the slice in `FairQueue.recordSlice`.
