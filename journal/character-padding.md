# Padding of `char(n)`

## Problem

A `char(n)` value is held without trailing spaces and padded on output from its type. That makes comparisons, hashing and
file statistics plain byte operations. When `CASE`, `COALESCE`, `UNION` or an array mixed lengths, the result type had no
length, and the padding was lost: `coalesce(country, 'none')` printed `'D'` where PostgreSQL prints `'D '`. An analyst
query showed it, and it was first only documented.

## Options

| Option | Cost | Result |
|---|---|---|
| Refuse mixed lengths | None | Rejected: `coalesce(c, 'none')` is everyday SQL |
| Box `bpchar` as an object whose equality ignores padding, like unconstrained `numeric` | A new physical type for an existing stored type: hashing, exchange, Parquet, partition values | Not built |
| Hold `bpchar` with its padding, and remove it wherever the analyzer creates a key | One `Padding` class and a dozen call sites | Chosen |

With the third, operators and the optimizer still see bytes only. Two values that differ in padding are different values to
them, so decorrelation cannot merge them. `GROUP BY` and `INTERSECT` group by the trimmed value and show `any_value` of the
original; `DISTINCT` keeps the first row per trimmed key. `char(n)` of one length plans exactly as before. Two rare
constructs must both compare and return the value inside one operator, and are refused: a recursive `UNION`, and
`array_agg(DISTINCT ...)`.

## What the comparison with PostgreSQL found besides

`a char(3) = b char(6)` was an equality of two columns, so the optimizer copied `octet_length(a) = 3` to `b` and returned no
rows. Columns of different lengths are now compared through casts to `text`, which cost nothing at run time. The first
version of that change made `nullif(a, b)` return `text`.
