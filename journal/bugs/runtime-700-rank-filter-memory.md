# runtime-700: the latest row per key failed instead of spilling

**Found by** a model tester of answers.

**Symptom.** `row_number() OVER (PARTITION BY url ...) = 1` over 400,000 long keys failed with 53200 in `RankFilter`.

**Cause.** The optional filter bounded its table by the number of keys, and pinned its bytes.

**Fix.** It asks for the memory before each batch. If that is refused, it releases the table and passes all rows.

The window's own use of that table is unchanged. It covers one bucket, for which the memory has been granted.

**Test.** `SpillTest.rankFilterPassesAllRowsOnceItsKeysExceedTheMemory`, which fails on 0.5. The original script exits with 0.
