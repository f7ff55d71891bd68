# Inlining limits of the optimizing compiler

**Problem.** After 50,000 freight queries on `peer`, C2 still had 27% of the workers' processor time, and the planner and many
kernels ran in C1's profiling code. A query cost 12 ms then, and 7.5 ms after 80,000. By that time each worker had spent 90 s
on 4,600 methods. Most of them run a few times per query, and C2 inlined whole trees of collection and stream calls into each.
Earlier profiles had covered only Java frames, and so had missed this.

**Method.** Four one-worker clusters with different options ran the same queries at the same time on eight shared cores, with the AOT
cache. The machine's speed varied by 30% between runs, so only the rows of one run compare.

| Run | Options | C2, s | Processor ms per query, queries 5,001 to 15,000 |
|---|---|---:|---:|
| 1 | Defaults | 55 | 9.5 |
| 1 | No profiles from the AOT cache | 54 | 9.4 |
| 1 | No C2 for the packages of planning and dispatch | 41 | 8.9 |
| 1 | `MaxInlineLevel=4`, `FreqInlineSize=100`, `InlineSmallCode=1000` | 23 | 6.9 |
| 2 | The same | 24 | 7.5 |
| 2 | `InlineSmallCode=500` | 39 | 8.7 |
| 2 | `FreqInlineSize=100`, `InlineSmallCode=1000` | 25 | 7.3 |
| 3 | `dontinline` for streams, maps and lists | 50 | 10.4 |
| 3 | `FreqInlineSize=100` | 33 | 8.1 |
| 3 | **`InlineFrequencyRatio=8`, `MaxInlineSize=100`** | 25 | 7.0 |
| 3 | The same, `TypeProfileLevel=0`, `MinInlineFrequencyRatio=0.05` | 25 | 7.1 |

In a run of 45,000 queries, `FreqInlineSize=100` reached its final 5.5 ms after 12,500, and the defaults after 42,500.
`FreqInlineSize=50` stayed at 6.3 ms, and `Tier2ProfileDelayFactor=1` was within that run's noise.

With the new limits, the AOT cache left queries 12,501 to 22,500 at 5.3 ms against 4.6 ms without it. The JVM does not profile a method that
was not hot in training before its 50,000th call. `Tier2ProfileDelayFactor=5` gave 4.7 ms in that run, and the launcher sets it.
`nyala worker` has lower thresholds already.

**Choice.** By default a call site is hot, and may inline 325 bytes, if it runs once in four calls of its method. With a ratio of 8 only a
call in a loop is hot, so loops over rows keep that limit and all other code has 100 bytes. A method that is called per row should
therefore call only methods below 100 bytes on its usual path.
