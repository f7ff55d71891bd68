# 430: A sample that ran out of memory failed its statement

As in [400](400-a-sample-fails-its-statement.md), a sample evaluates conditions on rows that the statement's runtime filters remove. If one of those rows built a value
beyond the query's memory limit, the sample's 53200 failed a statement that succeeded without samples.

`NyalaException.isCausedByRows` now includes 53200. If memory is scarce for another reason, the statement meets that itself.
Test: `AdaptiveJoinTest.ignoresAnErrorOfASample`.
