# answer-40: an untyped array literal was rounded to the scale of the other argument

**Found by** a model tester of answers, also on 6b86ebf.

**Symptom.** With `rates numeric(6,2)[]`, `rates @> '{1.504}'` was true for `{1.50}`, and `array_append('{1.25}', 1.5)` gave `{1.3,1.5}`.
`varchar(n)` elements were cut or refused, and `rates || '{2.5}'` failed with 22P02.

**Cause.** `OverloadResolver` left an untyped array out of the element type, which so kept the modifiers of the other arguments. It also
parsed the literal as a number while it tested whether `||(T[], T)` applies.

**Fix.** An untyped array counts as an element of unknown scale and length. Testing an overload parses no literal. `= ANY` of an untyped
array also removes the modifiers of struct fields.

**Test.** The last three queries of `select/numeric_scale.slt`; all three fail with the fix reverted.

**Cost.** Such a call computes in unconstrained `numeric`.
