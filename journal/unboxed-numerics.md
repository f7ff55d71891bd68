# Unboxed numerics

**Problem.** A quotient, root or logarithm of numerics has PostgreSQL's exact digits and a scale per value, and was a `BigDecimal` per row. DuckDB uses doubles.
[New queries](unseen-queries.md) took up to 34 times its processor time.

| Option | Verdict |
|---|---|
| Compute in doubles | Rejected: the answers would differ from PostgreSQL's |
| A new vector class | Not built: every operator and codec would have to learn it |
| **A second representation inside `ObjectVector`** | Chosen. 128 bits and a scale per row, boxed on the first call of `values`. No stored or exchanged format changes |

- A kernel that cannot compute a row exactly in `Decimal128` passes that row to the `BigDecimal` function, which also raises all errors.
- Division and roots start from a floating-point estimate. Its remainder is small, so arithmetic modulo 2^128 finds it, and no wide integer is divided.
- `ln` and `exp` use a table of 256 entries and double-double arithmetic. They have about 23 digits, where the series that they replace had 27, so more results of over 21 digits take the slow path.
- `a / b > c` is decided in doubles unless the two sides are within 10^-13.
- A grouping key such as `floor(a / b)` is cast to a fixed scale, after rollups have been matched.

Processor ms, one worker on four shared cores, 10 to 16 million rows:

| Expression | DuckDB | Boxed | Unboxed | With a path for short operands, and comparisons in doubles |
|---|--:|--:|--:|--:|
| `avg(tip / fare)` | 380 | 1,340 | 1,060 | 810 |
| `avg(fare / (seconds / 60.0))` | 430 | 14,680 | 2,280 | 2,090 |
| `avg(ln(amount)), avg(power(amount, 2))` | 660 | 14,940 | 2,130 | 2,110 |
| `avg(ln(fare)), avg(sqrt(fare))` of a dictionary | 530 | 4,240 | 940 | 820 |
| `tip / fare > 0.25` | 540 | 1,810 | 1,590 | 1,080 |
| `(fare - mean) / deviation > 2.5` | 820 | 13,030 | 3,300 | 3,920 |

The last two lines precede the fused comparison, after which both took less than 1.9 times DuckDB's elapsed time with one worker. Grouping by two rounded quotients went from 1,480 to 360 ms, the latter on four workers.
Hashing and comparing those keys unboxed had gained nothing.

**What bounds it.** A wide division takes about 80 ns, in one long chain of dependent operations. Splitting it into short loops over a batch was not tried.

## Later: batches of one scale

`floor(amount / 100) * 100` took 85 ns a row, although every value fits a long. `NarrowDecimals` adds, multiplies and rounds quotients in longs if a batch's values
have one scale and few enough bits. Any other batch takes the general path. Separately, `precompute_join_operands` evaluates `mean + 3 * deviation` once per build row.

| Four one-thread workers on four shared cores, single runs; processor ms, Nyala / DuckDB | Before | After |
|---|--:|--:|
| 30 million rows grouped by that key, which already had a fixed scale | 2,828 / 1,443 | 1,293 / 1,554 |
| 30 million rows joined with `amount > mean + 3 * deviation`, with the rule off and on | 4,602 / 3,515 | 3,186 / 3,515 |
