# Syntax and functions from other engines

## Problem

Queries from Impala, Trino and DuckDB failed on `QUALIFY`, `year(day)` and the like. Worse, `s ANTI JOIN r` ran as an inner
join, because PostgreSQL's grammar reads `ANTI` as an alias of `s`.

## Keywords

Reserving the new words would break tables and columns that PostgreSQL allows, so each is recognized by lookahead. Where
both readings parse, the one that fails loudly was chosen: `s anti JOIN r ON anti.x = ...` is now an anti join and reports the
missing table `anti`, and `t qualify (x)` is a condition and reports the missing window function.

## Lowering

No construct has a plan node of its own, so each is distributed, optimized and spilled like its standard form.

| Construct | Becomes |
|---|---|
| `SEMI` and `ANTI` joins | `EXISTS` and `NOT EXISTS`, which the optimizer already turns into semi joins |
| `QUALIFY` | A filter above the windows |
| `IGNORE NULLS` | The filter of the window call. The operator maps rows to positions among the rows that pass, as it did for `FILTER`, so any offset costs O(1) |
| `count_if`, `if`, `year` and its kin | `count`, `CASE` and `extract` |
| `max_by` | The accumulator of `max`, with a second column |
| `TRY_CAST` | The vectorized cast. Only a batch that fails is converted again row by row |

`round(double precision, integer)` as a plain overload would have changed `round(1, 1)` from `numeric` to `double precision`,
which is the preferred type. It is marked as a fallback, and applies only where PostgreSQL has no match.

## Where the engines disagree

| Name | Disagreement | Choice |
|---|---|---|
| `date_diff` | DuckDB counts boundaries, Trino whole units | DuckDB's, stated in the reference |
| `dayofweek` | Sunday is 0 in DuckDB and 1 in Impala | Refused, with a hint: either choice is silently wrong for someone |
| `count_if` over no values | NULL in DuckDB 1.5, 0 in Trino | 0, like `count` |
| `median` of `numeric` | DuckDB truncates to the column's scale | Exact |

## Check

About 35 queries over 20,000 rows on three workers gave DuckDB 1.5's results, with dates on both sides of 1970 and in a zone
with summer time. One wrong guess: the trailing form `f(x) IGNORE NULLS` was first accepted after any call, so in
`lag(coalesce(a, b) IGNORE NULLS)` the inner call took it. It now requires `OVER` to follow.
