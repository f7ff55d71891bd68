# The query cache

## Problem

Dashboards repeat their queries while data arrives, and each repeat scanned every file again. The target was 1.5 times the highest
rate on `peer` when 60% of the queries repeat, for at most 3% when none does.

## Options

The plans of the freight templates decided most of this. A dashboard query reads one to three files, so dispatch costs about as
much as its scans. The two most expensive templates group by 150,000 keys, which one file does not reduce, and others shuffle first.

| Option | Verdict |
|---|---|
| Partial states by plan and file, on the workers | Built. It is the only one that survives appends, overwrites and moving ranges, but it helps none of the templates above |
| Whole results by plan and all files, on the coordinator | Built on the same keys. A hit costs planning and one digest, for any plan |
| Results by query text and metadata version | Not built. With two loads a second it would never hit, and privileges and views would need their own checks |
| Partial states of all files on the coordinator | Not built. One replaced file loses all of them, and coordinators share nothing |

**Separating the files.** A marker between files in one pipeline would have relied on every operator holding no row back. Instead each
missing file gets its own pipeline, as an input of a union does, and a throttle bounds how many run. That compiles expressions and
allocates buffers per file, so a first execution runs one ordinary pipeline and caches its output for the whole set of files. An
append then still scans only new files at the first repeat.

**Replica choice.** Hashing files to replicas would have changed the schedule of queries that never repeat. The coordinator remembers
its last assignment per aggregate instead. Without that, a test's third execution scanned 304,010 rows instead of 10.

**The map.** With Caffeine and four insertions per query, cache code had 6.6% of the Java samples when nothing repeated (a loaded machine,
partly cold code): 2.0% in `put`, 1.4% in digests, of which 0.6% in `MessageDigest.getInstance`, 0.7% in encoding plans and 0.4% in
encoding rows. On an idle machine, processor time per query was 8.37, 8.76, 8.24 and 8.29 ms with the cache off, and 8.64, 9.00, 8.96
and 9.52 ms with it on. The guess had been well under 1%. An LRU `LinkedHashMap`, three insertions, a cloned digest and one encoding
per subplan replaced it in one step, so their gains were not measured separately. LRU lets a flood of unique queries evict dashboards
that refresh rarely.

## How an entry could be wrong

| Input or event | Why it is not |
|---|---|
| Snapshots, uncommitted files, `UPDATE`, `DELETE`, compaction | Files are immutable. The key has id, size, row count, checksum and partition values |
| Schema changes | The plan has column ids, types and field paths, and the key the stored name of each column read |
| Privileges, views, parameters, subquery results used as filters | Analysis and planning always run. Values become literals of the plan |
| Time zone | In the key |
| Volatile and session functions, system tables, unfolded `now()`, casts of the text `now` or `today` | The plan gets no key |
| Dimensions | Their files and plans are in the key, across fragments. One that is not deterministic, or differs by worker, excludes the states |
| Runtime filters and Top-N thresholds from above the aggregate | They bypass the cache |
| Right and full joins | Their output is not a function of one file, so they are excluded |
| A partitioned join, a satisfied receiver, an error, a cancellation | The pipeline's output is incomplete, and its listener does not run |
| Shared partial tables | No states are cached with `instances_per_node` |
| Backup scans, second attempts | States are a function of the key, whichever attempt wins. Only the winner's result is stored |
| Damaged replicas | Pages are verified before use, and a failed scan stores nothing |

`QueryCacheTest` changes these in turn. Its random test compared 2,874 executions of 480 queries on six schemas, with concurrent
writes, against the cache off: 1,120 used a cached result, 460 cached states, and none differed.

## Measuring

Some freight templates have only about a thousand combinations of literals, so at 2,000 queries/s most of their "fresh" queries repeat.
The driver therefore gives each fresh query its own `query_cache_tag`. The figures are in
[performance-peers.md](../docs/performance-peers.md#repeated-queries).

The limit of 3% without repeats was missed at first. After the changes to the map, ten alternating runs of 6 s at 1,200 queries/s on an idle
machine, starting with partly cold code, gave these processor milliseconds per query:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| `off` | 13.29 | 11.75 | 10.57 | 9.30 | 7.81 | 8.64 | 8.51 | 7.95 | 7.86 | 8.09 |
| `on` | 14.27 | 11.05 | 10.54 | 9.24 | 9.18 | 9.04 | 9.15 | 8.13 | 8.16 | 9.07 |

That is 4.3% over all and 7.9% over the last six, against 7.3% before, so those changes show no gain. At 250 queries/s on a shared
machine, the last 11 of 22 pairs gave 3.9%. The profile covered only Java code. An untested explanation is the collector's work on
entries that survive and are never read.

## Admission

| Option | Verdict |
|---|---|
| Compute keys and store entries only for a plan whose hash has occurred before | Every repeated query would run twice in full, on each coordinator |
| **The same, but first executions are stored while hits pay for them** | Built. A hit earns 8 credits, up to 64, and a new plan spends one |

The hash covers the operators and the scope, but no files, so it recurs across appends and moving ranges. Ten alternating runs of 5 s
at 1,200 queries/s, with a new seed, warm code and loads running, gave these processor milliseconds per query. They include opening 400 sessions per run.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | Mean |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `off` | 7.60 | 7.11 | 7.19 | 7.27 | 7.07 | 6.90 | 6.94 | 7.09 | 7.23 | 7.32 | 7.17 |
| `on` | 7.62 | 7.04 | 7.42 | 7.42 | 6.80 | 6.81 | 7.03 | 7.26 | 7.18 | 7.16 | 7.17 |

A second series, with runs of 8 s on a machine whose host was busy, gave means of 10.18 and 10.34 ms. With 60% repeats, the ratio of the
highest rates was 2.35 before this change (3,732 to 1,588 queries/s on 16 idle cores), and 1.85 after it and the other work of
`backlog-cost.md` (1,629 to 880 on eight shared cores). A run on 16 cores reached its time limit after the cache-off search had held 1,221
queries/s on that busy host.
