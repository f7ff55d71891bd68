# answer-706: grouping confuses a call with its body

**Found by** a model tester of query answers.

**Symptom.** `ROLLUP (get_region(id), id)` with an identity body gave the subtotal (1, 1, 1). An aggregate of a function that ignores its argument belonged to the wrong query level.

**Cause.** The call was replaced by its body before keys and levels were resolved.

**Fix.** Under grouping sets, or if the body omits a column of an argument, the body is wrapped in a `CASE` whose false condition has the function's id and the omitted arguments. Constant
folding removes it. The parts of a body no longer count as written expressions. In a constant expression, the copies of a call such as `random()` get one value.

PostgreSQL 15 itself inlines too early in two cases of the test: a body that equals another key, and a constant body in `HAVING`. Those follow the meaning of the call.

**Rejected.** A node of its own, which every exit of the analyzer would have to remove.

**Test.** `statement/functions.slt`, which PostgreSQL runs too, and `DefinitionEffectTest.constantExpressionEvaluatesTheArgumentOfAFunctionOnce`.
