# answer-1111: a labelled `CREATE OR REPLACE FUNCTION` could not be repeated after the upgrade

**Found by** a model tester of the operator's tools. Never released.

**Symptom.** The repetition failed with 42710 instead of being skipped. So did that of a body with `'now'` after `RETURN`.

**Cause.** The effect of the two executions was compared by the stored bytes, which have the format version and the values of the literals.

**Fix.** It is compared by the declaration and the text, as that of a view is.

**Test.** `FunctionDefinitionTest.repeatedReplacementUnderALoadLabelIsSkipped` has the second case, and failed before. The first was not run again.
