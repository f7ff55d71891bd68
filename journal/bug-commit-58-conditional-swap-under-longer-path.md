# commit-58: a labelled swap with only `IF EXISTS` statements repeats under a longer search path (open)

**Found by** a model developer, as the remainder of [commit-57](bug-commit-57-search-path-repeats-swap.md).

**Symptom.** Every statement of a labelled transaction has `IF EXISTS`, and one of them drops a table of a later schema. Its repetition under a search path with one more existing schema is applied again.

**Cause.** The two executions change different sets of schemas, search different ones, and have no statement that must find its target in both.

**Tried.** Keys of the changed schemas, of the first searched ones, and of all searched ones. Untried: one key per changed schema, which would refuse a job that runs one script on several schemas beside a shared table.

**Test.** `LoadLabelTest.repetitionOfOnlyConditionalStatementsUnderALongerSearchPathDoesNotSwapAgain`, which is expected to fail.
