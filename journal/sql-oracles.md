# Checking SQL results against PostgreSQL

## Problem

We own type coercion, decorrelation and the optimizer's rewrites, and a bug in any of them is a silent wrong answer.
Expected results that we write ourselves would repeat our misreadings of PostgreSQL's semantics.

## What we run, and what each check found

| Check | Size | Findings |
|---|---|---|
| Logic files, with the results recorded from PostgreSQL | 18 files of edge cases | A `WITH` query with `LIMIT` gave different rows at each reference. A correlated volatile subquery ran once per distinct outer value. `FILTER` in a window, and `CASE` around a subquery, did not prevent a division by zero. A function in `FROM` could not return an array. All are fixed |
| Random queries | 100,000, after about 160,000 during development | The result type of `nullif(varchar, ...)`; a repeated subquery in an aggregate with `DISTINCT` and `ORDER BY` was refused. Both are fixed. No wrong row of ours |
| sqllogictest | 120,214 queries | None |
| Mutated statements, in process | 5 million | None |
| Mutated statements on both systems, once | 45,805, of which 1,860 valid | Only undefined row orders, syntax that we accept beyond PostgreSQL, and refusals of rare syntax |
| Each literal of the logic files replaced by an untyped parameter, once | 399 | The fraction of a percentile was ambiguous; fixed. A `RANGE` offset is inferred as `bigint`, not `integer` |

We expected the random queries to find most bugs. The few hundred written cases found all the wrong answers, because those
involve volatile functions, undefined orders and run-time errors, which a generator of deterministic queries must avoid.

## The generator

- Values come from domains of 2 to 24 values with up to 70% NULL, so that joins match and groups have several rows. 57% of
  the queries return rows.
- Tables have 0 to 9,000 rows and random partition keys. Columns are widened, dropped, renamed and added between loads.
- Results must be deterministic. `LIMIT` sorts by all columns, a `SELECT` has at most one window call that depends on the
  position of equal rows, and floats are multiples of 0.25.
- Tiny tables never get shuffles or cost-based rewrites. The second run of each query therefore disables a random set of
  rules, often including broadcasts and the optimizer's benefit checks.
- A query that PostgreSQL refuses must fail with the same SQLSTATE. For the two refusals that Nyala accepts, its answers with and without
  the optimizer's rules must agree. At most 1% may be skipped for a run-time error or a timeout of 10 s in PostgreSQL. At first every
  refusal and everything over 500 ms was skipped. Of 2,461 queries that was 61, all refusals, and it hid one undocumented difference:
  Nyala accepts an aggregate in the `FILTER` of a window call.

## Differences that were not our bugs

The generator now avoids each of these. `PostgresDefectRun` covers the shapes that PostgreSQL gets wrong, against equivalent statements. The final run used the same seeds as the runs that met them.

| Difference | Cause |
|---|---|
| `last_value(x) OVER (ORDER BY x ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING EXCLUDE TIES)` over 1, 2, 2 | PostgreSQL returns NULL for the last row, although its `array_agg` over the same frame returns `{1}` |
| `count(*) OVER (PARTITION BY k) ... WHERE k = 6 GROUP BY CUBE (v, k)` | PostgreSQL takes `k` as constant and omits the sort, although subtotal rows have NULL. It counted 10 rows where its own `CUBE` output has 11 |
| A positional window over grouping sets | The generator left the `GROUPING` column out of the total order |
| A timeout and memory errors with all rules disabled | Without predicate pushdown, a correlated subquery over two 9,000-row tables is a cross product. Four rules now stay on for large tables. The test at first also allowed memory errors in 0.5% of the queries. None of 2,250 later queries had one, and each now counts as a difference |

## Unused seeds

A further run from seed 201 completed 40,000 queries before its time limit. It found no wrong answer, but two queries
with correlated subqueries over the large tables exceeded the 409 MiB memory limit with all rules on (schemas 206
and 219). One has a subquery in a LEFT JOIN condition that refers to both sides; the other has a subquery that selects a
column from two levels further out. PostgreSQL answers each within 500 ms. Both are fixed; see
[decorrelation.md](decorrelation.md).

## Random queries with equal values that differ

The generator now mixes `1.0` with `1.00`, `0` with `-0` and `1 day` with `24 hours`, and numerics are compared as text.
Each run below used unused seeds, and the code changed between them.

| First seed | Queries | Findings |
|---:|---:|---|
| 1,001 | 54,000 | 12 refusals (0A000) of nested subqueries, which the new domain code had introduced |
| 2,001 | 137,000 | 2 such refusals in recursive terms. 1 wrong result of PostgreSQL, below |
| 3,001 | 51,000 | 1 such refusal. 1 memory error at a limit of 280 MiB: a correlated `FULL JOIN` that its filter makes one-sided |
| 10,001 | 35,000 | 1 such refusal, below an outer join |
| 20,001 | 104,000 | None |

None of our rows was wrong, and each refusal and the memory error is fixed. In `GROUP BY CUBE (a, b)` over a lateral join that
defines `a` and `b` as the same column, PostgreSQL returned a value for the key that its own `GROUPING` marks as absent.
With `OFFSET 0` in the subquery it returns our rows. The generator now avoids that shape.

## Analyst queries

A model wrote 155 statements from memory of cohort, funnel, session, pivot and BI tool queries, without choosing them by what
Nyala supports. At first 118 gave PostgreSQL's result, 36 failed, and 1 lost the padding of `char(n)`. One failure was a bug:
the alias in `json_array_elements(x) e` was a record. With that fixed, and `jsonb`, records in JSON, `TABLESAMPLE`,
hypothetical ranks, wide `numeric` casts and `bit(n)` casts added, 135 are equal and 19 are refused. The commonest remaining
gaps are infinite dates, ranges and temporary tables. The corpus holds the `char(n)` query without its padded columns.

The padding is not fixed. Keeping it needs a padded form of `bpchar` that every key, comparison and stored column trims, and
refusing the mix would break `coalesce(code, 'unknown')`.

## The order of a sorted subquery

PostgreSQL passes rows on one at a time, and analysts rely on `array_agg` or `LIMIT` above a sorted subquery. One reported
case lost that order because the aggregate's argument had a subquery. Of 14 written variants, 11 differed: subqueries in
`WHERE`, `FILTER` and the select list, `unnest`, grouping sets, and window frames without `ORDER BY`. `ImpliedOrder` now
carries the sort keys through these operators, and only where something above uses the order. Plans without a sorted
subquery are unchanged. The random queries cannot find this kind, because they sort wherever the order matters.

## Two more defects of PostgreSQL

| Difference | Cause |
|---|---|
| A join on the key of `SELECT DISTINCT ON (k) k, generate_series(...)`, in schemas 41307 and 1042008 | PostgreSQL stops at the first match, as if `k` were unique. Without the join condition, or with `OFFSET 0`, it returns our rows. The generator now adds `OFFSET 0` |
| `regexp_match('a', '((){1,1}?)*')`, in `FunctionDifferentialTest` with seed 11 and 40 samples | PostgreSQL drops the laziness of `{1,1}?` there. Nyala now does the same; see [answer-7](bugs/answer-7-rare-format-differences.md) |

## Runs with views, prepared statements and time zones

Each seed starts a run of 20 schemas. The code changed between the rows, and within the third and the last.

| First seeds | Queries | Findings |
|---|---:|---|
| 31801, 31901 | 40,000 | None |
| 41001 to 41501, in steps of 100 | 120,000 | The `DISTINCT ON` defect, once. 41301 passed when it was repeated with `OFFSET 0` |
| 41601 to 41901 and 43001 to 43501, in steps of 100 | 200,000 | None |
| 51001, after the speed work | 20,000 | None |
| 42001 and 44001, with spilling forced | 20,000 | The same defect, once. 42001 passed when it was repeated |
