# SQL front end

## Problem

Analysts send PostgreSQL's dialect and expect its answers. Each of 250 coordinators plans one query every 4 s, so the
front end runs as cold code most of the time, in 250 JVMs that must fit one machine.

## Options

These figures come from throw-away prototypes on busy machines, before the project began.

| Option | Correctness | Cost |
|---|---|---|
| Calcite 1.42, tuned | Of 40 analyst statements it parsed 34, validated 28 and gave PostgreSQL's result on 18. Six differed silently | A three-table join took 2,153 ms as the first query of a JVM, 29 ms as the 10th and 5.4 ms as the 1,000th; 23 CPU seconds by then. With an AOT cache: 928, 59 and 3.7 ms |
| JSqlParser 5.4, Druid 1.2.28 | Wrong trees on 3 and 2 of 12 precedence probes. Neither parses the queries of psql's `\d` | |
| ShardingSphere's ANTLR grammar | | A median of 30 ms on an unseen statement |
| Hand-written prototype | No outer joins and no overload resolution | 99, 1.9 and 0.13 ms; 0.9 CPU seconds |

We wrote our own. The price is that we own coercion and decorrelation, where a bug is a wrong answer, so the results are
compared with a real PostgreSQL (see [sql-oracles.md](sql-oracles.md)).

## Result

Thread CPU time in ms for a three-table join with a filter, grouping, HAVING and top-N over tables of 20 columns, in a
fresh JVM with 2 processors. Each cell is the range over three runs of the median around that query number. The machine
was shared and heavily overloaded, so the runs differ by up to 3x.

| Query number | Parse | Analyze | Parse, AOT cache | Analyze, AOT cache |
|---|---|---|---|---|
| 1 | 21-47 | 186-285 | 2.3-3.8 | 71-88 |
| 10 | 0.58-0.74 | 2.2-3.5 | 0.37-0.84 | 2.2-4.4 |
| 100 | 0.15-0.41 | 0.71-1.8 | 0.06-0.21 | 0.21-1.0 |
| 1,000 | 0.05-0.16 | 0.23-0.60 | 0.03-0.05 | 0.10-0.17 |
| 20,000 | 0.015-0.024 | 0.044-0.077 | 0.023-0.026 | 0.069-0.075 |

The first analysis includes building the function registry. The prototype's figures were a lower bound, as expected:
the full analyzer takes 2 to 6 times as long. In the interpreter the profile is flat: parsing 26%, operator
resolution 12%, relation lookup 11%. An `INSERT` of 100,000 rows and 5 columns takes 0.6-0.75 CPU seconds to parse and
analyze the first time, and 0.1-0.27 s the third time.

## Decisions

**The parser never backtracks.** `((SELECT 1) + 1)` and `((SELECT 1) UNION SELECT 2)` differ only after any number of
parentheses. Trying one reading and then the other is exponential in their depth. Instead the inner query is read as a
scalar subquery, and continued as a query if a set operator follows. Tokens are then needed only a few ahead, so no
token list is kept.

**The analyzer emits plan nodes directly.** A subquery, aggregate, window or set-returning call becomes a placeholder
column while its expression is bound, and gets its node when the operator that evaluates the expression is built. There is
no third tree between syntax and plan, and one rewrite matches expressions against `GROUP BY`.

**A `WITH` query is analyzed once.** The first version analyzed it again for each reference, and refused a volatile one
that was used twice. Now all references share one plan object and the optimizer decides between copying and sharing.
Our wrong guess was that only volatile functions matter: a test with `LIMIT 3` and no `ORDER BY`, joined with itself,
returned 2 rows because the two copies picked different rows.

**A view is its text plus the columns that it used.** Storing a bound tree would make the plan format an on-disk format.
Plain text would change its meaning after `ADD COLUMN`: an asterisk grows, and a name can become ambiguous. Hiding the
columns that the view did not use at creation gives the original meaning back.

**The empty grouping set gets a filtered extra row.** One `Expand` under one aggregation yields no total for empty
input. A separate global aggregation would read the input twice, and an outer join after the aggregation would need each
aggregate's empty result. A constant row that every aggregate ignores needs neither.

**Subqueries in a `CASE` branch are guarded.** As joins they run for every row, and raised a cardinality violation or a
division by zero for rows that do not take the branch. The branch condition is now the join condition, and outer
references in expressions that can fail are NULL for the other rows.

**Whole-row references repeat the analysis.** `count(t.*)` over an outer join needs a marker column on the padded side.
Adding one to every outer join would cost each query a Project for a rare feature, so the analysis starts again when it
finds such a reference.
