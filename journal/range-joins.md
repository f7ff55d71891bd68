# Joins on inequalities and disjunctions

**Problem.** Without an equality a join tested every pair, at about 20 ns each, and with a frequent key every pair of that key. [New queries](unseen-queries.md) took up to 3.4 times DuckDB's time.

| Inequalities | Verdict |
|---|---|
| Sort both inputs (IEJoin) | Not built: it retains the probe side, and needs its own spilling |
| An interval tree | Not built: it serves only one of the two build sides |
| **Sort each key's build rows by one bound, with a suffix maximum of the other** | Chosen. It reuses the index of as-of joins, and serves every join kind. One very long interval weakens the second bound for the rows that sort before it |

The executor decides after the build, from the true sizes of the keys, so plans do not change and older workers run them. It evaluates the operands itself. If one fails, it tests all pairs, because the
failing row may be one that another condition excludes. A join that only marks build rows drops the marked ones from the end of each range.

| Disjunctions | Verdict |
|---|---|
| A union of one join per disjunct | Not built: it evaluates both inputs several times |
| One index per disjunct in the executor | Not built: it could only be broadcast |
| **Repeat rows per disjunct, and hash-join once** | Chosen: `split_disjunctive_joins`. It can be shuffled, but cannot repeat a preserved input |

| Processor ms, one worker | DuckDB | Before | After |
|---|--:|--:|--:|
| 365 days within 600,000 intervals | 1,540 | 4,160 | 120 |
| Distinct users of the last seven days, per day | 4,290 | 10,350 | 1,440 |
| `EXISTS` of a later row, on a Zipf key | 4,970 | 3,800 | 1,600 |
| `z.id = t.origin OR z.id = t.destination` | 8,210 | 26,540 | 440 |

**A wrong guess.** At first only the average rows per key decided. That missed the third query, whose small build side has a few keys that most probe rows share.
