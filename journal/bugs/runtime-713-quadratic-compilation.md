# runtime-713: a cancelled long expression kept all query threads

**Found by** a model tester of load.

**Symptom.** After the cancellation of a sum of 18,000 terms, queries of other roles timed out for 37 to 48 s.

**Cause.** The compiler computed the volatility, the columns and the hash of the whole subtree at each node. With that fixed, the statement spent 90 s in planning, where the proposal of an automatic rollup ordered expressions by their text.

**Fix.** `Subtree` computes those properties once per node. No rollup is proposed for an expression of over 100 levels.

**Left.** Each node keeps its result for the batch, 40 KB, so the original script's statement now ends with 53200 on a heap of 600 MB, before its cancellation. The script exits with 0.

**Checked by a second model,** on two workers with heaps of 6 GB, where the statement does not fail. The sum was in a filter, an aggregate, a join condition and a numeric filter, and each was cancelled after 0.1, 0.5, 2 and 6 s.
All 16 ended with 57014 within 0.13 s; 11 had fragments running. The next query took at most 3.1 s on loaded cores, and the query threads were idle after it. So the cancellation is fixed, apart from the 53200.

**Test.** `DeepExpressionTest`. On 0.5 it overflows the stack of its thread before it reaches its timeout. No test covers the limit of proposals. In one run each, 16 kinds of statement with that sum ended within 0.1 s of a timeout of 4 s, or earlier.
