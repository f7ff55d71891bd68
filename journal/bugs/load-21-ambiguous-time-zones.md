# load-21: a load guessed time zones

**Found by** a model tester of the clients.

**Symptom.** `GMT+02:00` was read as west of Greenwich, `IST` as Israel, `10:30.5` as minutes and seconds, and `1,5 hours` as a
day and five hours.

**Cause.** These are the input rules of PostgreSQL, and the check for exact values had none for them.

**Fix.** Without `--allow-rounding` they are refused, as are `CST` and `AST`.

**Test.** `LoadInputTest.refusesTimesThatHaveSeveralMeanings`.
It failed before the fix, and the original script passes.

**Cost.** North American files with `CST` or `AST` need `--allow-rounding`.
