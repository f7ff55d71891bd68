# answer-41: `round(double precision, n)` changed a value that has nothing to round

**Found by** `FunctionDifferentialTest`, once it compared this overload with a reference function instead of accepting any result.

**Symptom.** `round(1.0000000649543639e42::float8, 2)` was `1.000000064954364e+42`.

**Cause.** The value was multiplied by 100 and divided again, and each step rounds.

**Fix.** A value whose scaled form has 15 to 17 digits is rounded in decimal, and a longer one is returned as it is. The first fix did only the
latter, from 2^52 on, and a model tester of values found that `round(381.90000000000003::float8, 13)` still gave `381.9000000000001`.

A decimal tie that no double holds still rounds either way: 553810.825 is slightly less as a double, and gives 553810.82, where the test's
reference function would give 553810.83. That is unchanged from earlier releases, and `docs/differences.md` says so.

**Test.** `FunctionDifferentialTest.roundingAFloatMatches`. With the fix reverted, it fails for both values that were seen to be wrong.

**Cost.** Rounding to 15 to 17 significant digits is slower.
