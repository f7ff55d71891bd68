# answer-7: rare formats differed from PostgreSQL

**Found by** differential tests against PostgreSQL 15, which left 19 `to_char` results, 42 interval literals and one regular
expression unexplained.

**Method.** The earlier samples were not kept, so each kind was drawn again from its grammar, 20,000 to 60,000 times, and run on a
cluster beside PostgreSQL. The differences were grouped by their pair of outcomes.

| Kind | Difference | Cause | Result |
|---|---|---|---|
| `to_char` | `YY` of -2000 years | PostgreSQL pads the place of the sign | Had been fixed already |
| `to_char` | 45 of 20,000: `HH12` of -12 hours, `DDD` of a negative interval | The same padding, and its absence | Fixed; 0 of 60,000 |
| Intervals | 64 of 20,000 values | PostgreSQL's defect: `'2:00 1.5 days'` is `1 day 02:00:00`, and `'1.5 days 2:00'` is `1 day 14:00:00` | Listed; 0 of 60,000 once a time follows the fractions |
| Intervals | 834 of 20,000 were refused: `P0001-02-03T04:05:06`, `P1DT`, `PT`, a repeated designator, a final `@` | Ours | Fixed; 0 of 60,000 |
| Intervals | Only PostgreSQL refuses `2.d`, `-.5` and `1:05 2 ms`; other SQLSTATEs of class 22 | Its tokenizer, and its mask of used fields | Listed |
| Regular expressions | 2 of 20,000: `{1,1}?` on a group at the end of a branch | PostgreSQL loses the preference there if the group has none | Copied, since it decides between valid matches; 0 of 60,000 |
| `to_date` | 21 of 30,000 values: week 0, weekday 0 or above 7, `US` after `FF2`, `IW` beside `IDDD` | Ours: `to_date('2021-10-0', 'IYYY-IW-ID')` was Monday instead of Sunday | Fixed; the last is refused |
| Number templates | Only templates without a digit | | Listed; 0 of 30,000 with a digit |

**Test.** In `FunctionDifferentialTest`: `aSingleRepetitionOfAGroupMatches` and `randomIntervalLiteralsAndTemplatesMatch`, which failed before
the fix, and five cases of `parsingByTemplateMatches`, whose kinds the comparison above showed. The class now passes with seed 11 and 40 samples.

**Cost.** None.
