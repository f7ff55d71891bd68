# Expression evaluation

## Problem

A worker runs a query for milliseconds, so generated code would never get hot. Precompiled kernels must still match
DuckDB per core, and keep PostgreSQL's laziness: no error may come from a NULL entry, a filtered row, an untaken CASE
branch or an unused dictionary entry.

## Decisions

These were chosen by reasoning. The alternatives were not built.

- **Dense results.** A node returns one entry per selected row, and a column reference gathers. Kernels then have one
  loop each, without a selection, and never see an excluded row. The alternative, results aligned with the batch, needs
  two loops per kernel. Filters on a plain column skip the gather.
- **Constants are expanded once** and reused for later batches, so there are no vector-constant kernel variants.
- **Overflow is checked per batch.** The loop wraps, and ORs the magnitudes of its operands. Only if that bound is too
  large does a checked loop run, which skips NULL rows.
- **One range test** serves every comparison of a 64-bit value with a constant, and BETWEEN.
- **A dictionary is evaluated whole** once the rows seen have cost half as much, and an error there falls back to rows.
  Evaluating only the used entries would give a new result dictionary per batch, and defeat caching downstream.
- **Fixed-scale numerics** for `+`, `-`, `*` and `sum`. The price is that CASE and COALESCE print one scale for all
  branches, and that 38 digits is a limit.

## Measurements

`bin/benchmark kernel`, as Nyala's time divided by DuckDB's. The machine was shared and overloaded (load average 400 in
the first run, 80 in the second), and untouched kernels moved by up to 3.6x between those runs: decimal arithmetic went
from 2.49 to 0.69. Only the larger changes below are evidence. Each change affects only the kernels in its row.

| Kernel | Change | Before | After |
|---|---|---|---|
| Float to decimal | Multiply and round, with BigDecimal only near a tie | 65.19 | 0.40 |
| `extract(epoch FROM a - b)` | One subtraction instead of a boxed interval | 17.22 | 0.47 |
| Text to timestamp, integer, decimal | Plain forms parsed from the bytes | 6.52, 4.05, 4.03 | 1.24, 0.94, 0.59 |
| `replace`, LIKE with `%` | Candidates verified by words instead of `Arrays.equals` | 7.81, 2.69 | 1.73, 0.99 |
| Text equality | The same comparison, without the hash table | 2.97 | 1.61 |
| CASE | 64-bit results scattered instead of appended and gathered | 5.28 | 2.46 |
| `to_char` | Digits appended without intermediate strings | 5.90 | 2.11 |
| Regular expression without metacharacters | Runs as LIKE | not measured | 0.65 |

What did not work: the scatter left COALESCE at 2.4. Finding the leading digit of a quotient's operands in long
arithmetic left decimal division at 16 to 20. Reusing the matcher left `regexp_replace` at 3.4 to 3.8.

## Ratios above 3

- **Decimal division, 20.** DuckDB divides doubles. PostgreSQL's result is exact to at least 16 digits with a scale per
  value, which is a BigDecimal per row.
- **Regular expressions, 4 to 10.** RE2/J simulates an NFA, and RE2 caches a DFA. `java.util.regex` was not tried,
  because a pattern can make it run for exponential time.

Not tried: a pool for intermediate arrays, which are now allocated per batch.

## What the comparison with PostgreSQL found

The first run of `FunctionDifferentialTest` had 119 differing queries, mostly in error codes and in `to_char` of floats.
Wrong values included `2150-07-04 18:00:00` accepted as an interval, `1e23` printed in Java's shortest form, which is
a midpoint that PostgreSQL avoids, empty regular expression matches inside a surrogate pair, and the scale of `power`.
