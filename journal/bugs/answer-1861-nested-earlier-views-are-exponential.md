# answer-1861: the analysis of nested views of 0.3 took exponential time

**Found by** a model tester of the fix of [answer-1761](answer-1761-earlier-view-returns-added-column.md), which caused it. No release has it.

**Symptom.** A query of 24 nested views of 0.3 that pass a whole row on with `SELECT *` ran for over 120 s, despite its `statement_timeout`.

**Cause.** `GainedRowFields` analyzed each view twice, and with it all views below. It also took a cancellation for an invalid text.

**Fix.** Each view is inferred once within the outermost view, and a cancellation or a lack of memory ends the statement.

**Cost.** The analysis of such a chain is quadratic in its depth.

**Test.** `AnalyzerTest.theGainedFieldsOfEachNestedViewAreInferredOnce`, which timed out before. The cancellation has no test.
