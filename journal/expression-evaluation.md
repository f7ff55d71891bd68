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
- **Fixed-scale numerics** for `+`, `-`, `*` and `sum`. The price is that 38 digits is a limit.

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

## Going wide

The benchmark grew from 51 to 103 kernels, and the worst ratios were in functions that it had not covered. In ns per row
on a shared machine at a load average of 30 to 200. "Before" is mostly one run of three iterations, so only factors above
2 are evidence. Each change affects only the kernels in its row; [regular expressions](regular-expressions.md) have their own page.

| Kernel | Change | Before | After |
|---|---|---|---|
| `ln(numeric)` | Double-double arithmetic, with the BigDecimal series only near a tie. Also `exp`, `log` and `power` | 24,959 | 637 |
| `sqrt(numeric)` | The same, instead of `BigInteger.sqrt` | 687 | 110 |
| `power(numeric, 2)` | Exact products for short results | 2,817 | 63 |
| Decimal division, `avg` | Long division into 128 bits | 110 | 46 |
| `round(a / b, 2)` | One division at the final scale, where double rounding is impossible | 128 | 9 |
| `to_timestamp(text, text)` | No regular expression per field | 6,467 | 374 |
| `to_char(numeric)`, `format` | No streams per row; the template parsed once | 2,678, 1,971 | 546, 179 |
| Float to unconstrained numeric | A fused multiply-add finds the 15 digits | 622 | 72 |
| `gcd` | On longs | 882 | 35 |
| `repeat`, `lpad`, `reverse` | Written as bytes | 791, 107, 81 | 28, 42, 24 |
| Text to float | Plain numbers parsed from the bytes | 124 | 15 |
| `= ANY (array)` | The elements of many rows in one batch; then arrays built without a `Row` | 262 | 114, 50 |
| `mode(text)` | A hash table instead of a sort, with the next change | 545 | 66 |
| `string_agg` | Each batch stored in group order | 180 | 65 |
| CASE of two scales | A loop for the cast to unconstrained numeric | 35 | 12 |

The state of exact variances is three longs until they overflow. With the new division and root, that took TPC-DS 39 at
scale factor 2 from 900 to about 450 ms of CPU time.

What did not work: replacing the field map and the number parsing of `to_timestamp` by arrays and a loop left it near 380.
A wrong guess: the first run showed 580 for a difference of timestamps, which was noise. It takes 22 to 31, unchanged.

From 102,400 to 1,024,000 rows, the time per row of 96 kernels changed by a median factor of 1.08. Five of the six
largest factors, 2 to 4.6, belong to kernels below 6 ns, whose smaller input probably fits in the cache; the other is
`lpad`, at 2. The collecting aggregates took no longer per row on the larger input.

## Ratios above 3

- **Quotients that are compared or summed, and `sqrt`, `ln` and `power` of decimals.** DuckDB computes these in doubles. PostgreSQL's result has
  at least 16 exact digits and a scale per value, which is a BigDecimal per row. A vector with a scale per value would
  remove the allocation, but every operator and codec would have to learn it. It was [built later](unboxed-numerics.md), inside `ObjectVector`.
- **Float to unconstrained numeric.** DuckDB's `numeric` without modifiers is a 64-bit `decimal(18,3)`.
- **`to_timestamp(text, text)`.** PostgreSQL's tolerant rules interpret each template element on a decoded `String`. A cast
  of ISO text is several times faster.
- **Array subscripts and JSON members.** An array is a boxed list, and each JSON access starts a Jackson parser. Columnar
  arrays and a scanner of our own were not built.

Not tried: a pool for intermediate arrays, which are now allocated per batch.

## What the comparison with PostgreSQL found

The first run of `FunctionDifferentialTest` had 119 differing queries, mostly in error codes and in `to_char` of floats.
Wrong values included `2150-07-04 18:00:00` accepted as an interval, `1e23` printed in Java's shortest form, which is
a midpoint that PostgreSQL avoids, empty regular expression matches inside a surrogate pair, and the scale of `power`.

## The method of the kernel table

The first table came from a shared machine at a load average of 80 to 150. Its 15 highest ratios were measured again, and the
second result was published. Most moved by less than 2x, and two by 7x and 15x. That method removes noise against Nyala and keeps
noise in its favour.
