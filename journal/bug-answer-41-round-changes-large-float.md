# answer-41: `round(double precision, n)` changed a value that has nothing to round

**Found by** `FunctionDifferentialTest`, once it compared this overload with a reference function instead of accepting any result.

**Symptom.** `round(1.0000000649543639e42::float8, 2)` was `1.000000064954364e+42`.

**Cause.** The value was multiplied by 100 and divided again, and each step rounds.

**Fix.** A value whose scaled form is 2^52 or more is returned as it is.

**Test.** `FunctionDifferentialTest.roundingAFloatMatches`. Its first value is the one that failed before the fix.

**Cost.** None.
