# Number templates, interval literals and IN lists

## Problem

PostgreSQL's regression SQL showed single wrong results: `to_char(100, 'FM999.')`, `INTERVAL '1 day 5' MINUTE`, and
`numeric IN (0.1::real, 7)`. Our differential test used fixed lists of templates and literals, so it had not. Each result
came from a model that was simpler than PostgreSQL's, and patching the one input would have left its neighbors wrong.

## Method and results

Templates and literals were drawn from their grammars, compared with PostgreSQL 15, and the model was replaced.

| Kind | New model | Wrong results |
|---|---|---|
| `to_char` of numbers | One pass over the patterns with a digit index, instead of precomputed cells | 2 of 15,000, both `PR` with `PL`, which is now refused |
| `to_number` | The first sign wins, and `FM` makes a separator consume nothing | 88 of 10,000 before, 0 after |
| `to_char` of dates | `TM` removes the padding of names only; `TZH` ignores `FM` | 640 of 15,000 before. The 19 left print `YY` of -2000 years, where PostgreSQL adds a zero |
| Interval literals | Fields are read from the right, each giving the unit of a bare number to its left | 42 of 15,000 differ. In those inspected, PostgreSQL drops a fraction before a time |
| `IN` lists | Constants get one common type first; columns are compared one by one | |

Mutating the logic tests' queries, and calling every function with every type, on a real cluster beside PostgreSQL, gave no
internal error in 70,000 statements. It found one more wrong result: a function in `FROM` that returns a table's rows
had one column instead of one per field.
