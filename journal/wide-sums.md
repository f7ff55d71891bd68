# Sums beyond 38 digits

## Problem

A CSV file of printed doubles gives `numeric(18,16)`. Its square is `numeric(36,32)`, and `sum` and the state of `avg` were
`numeric(38,32)`: 6 integer digits. `avg(x * x)` failed with 22003 on 4,000 values below 30. So did `y * y + y * y` for one
`numeric(19,17)` near 99, and the average of a `numeric(38,38)`. Variances already continue in `BigDecimal`, and were right.

## Options

| Option | Result |
|---|---|
| Cast the argument to unconstrained `numeric` | Exact on every release, but it boxes each row: about 6 times the CPU time, below |
| Reduce the scale of the sum | Not built: the digits would differ from PostgreSQL's |
| Change the state and result type of `sum` itself | Not built: a worker derives both from the name and the argument type, so two releases would disagree within one query |
| **The analyzer casts, and the optimizer selects an unboxed function from feature level 6** | Types and results do not depend on the level. The boxed form is the reference when the rule is disabled |

`$wide_sum` and `$wide_avg` are `ExactSumAccumulator` with a third word, which is allocated only when the second overflows.
The loops over 64-bit values are unchanged. Their state is four `bigint` columns, so partial, spilled and window states have a fixed size.
`split_numeric_scales` selects them, since it already finds the fixed-scale value behind a cast, `CASE` or `UNION`.

## Which calls are wide

| Operation | Unconstrained if | Why |
|---|---|---|
| `avg` | 10^12 values could exceed 38 digits | Its result is boxed in any case |
| `sum` | The same, and the scale leaves fewer than 26 integer digits | The rule for products. Sums of money keep a primitive result |
| `+`, `-` | The result could exceed 38 digits, and the scale leaves fewer than 20 | These box each row, and `numeric(38,18)` is common in Spark's files |

So 22003 remains only from 10^26 on, or 10^20 for an addition.

## Cost

CPU time in ms of one worker for 5 million rows, `SELECT key, aggregate FROM m GROUP BY 1 ORDER BY 2 LIMIT 5`, without the query cache.
Each cell has the medians of two alternating runs, on four cores of a machine with a load average of 42 to 99. Differences
below a quarter are within the noise.

| Aggregate | Groups | 6e1d1183 | With wide sums |
|---|--:|--:|--:|
| `sum` of `numeric(15,2)`, not wide | 1,000 | 68, 70 | 63, 70 |
| `avg` of its square | 1,000 | 68, 68 | 65, 80 |
| `sum` of `numeric(38,18)` | 1,000 | 103, 73 | 100, 115 |
| `sum(x * x)` of small `numeric(18,16)` | 1,000 | 123, 90 | 125, 115 |
| The same, cast to `numeric(99,32)` and so boxed | 1,000 | 695, 708 | 833, 733 |
| `sum` of `numeric(15,2)`, not wide | 500,000 | 235, 280 | 250, 290 |
| `avg` of its square | 500,000 | 465, 370 | 478, 615 |
| `sum` of `numeric(38,18)` | 500,000 | 403, 398 | 553, 623 |

The last row is the price: each group's result is now a `BigDecimal`. A 256-bit vector type would remove it, but every
operator would have to support that type.

## Stored views

A view keeps its stored column types, and the derived value is cast to them. Views of 6e1d1183 were opened after an upgrade: a
column with `avg` is fixed at once, and one with `sum` stays `numeric(38,s)` until `CREATE OR REPLACE VIEW`.

## Evidence

`wide-sums.sql` compares every digit with PostgreSQL on four workers, with and without forced spilling. 22 of its 25 queries fail on 6e1d1183.
No cluster of mixed releases ran them; `NumericScalesTest` checks that a plan below level 6 has neither function.
