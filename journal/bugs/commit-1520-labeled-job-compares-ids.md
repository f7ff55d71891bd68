# commit-1520: a labeled job that recreates a rollup, policy or materialized view could not be repeated

**Found by** a model tester of derived data, as a sibling of [rollup-709](rollup-709-labeled-repetition-fails.md).

**Symptom.** The repetition failed with 42710 although nothing had changed. So did that of a job that recreates a function and its caller, a policy's role, or an indexed column.

**Cause.** These objects were compared by their stored bytes, which hold ids that differ in each execution.

**Fix.** `ObjectDefinitions` compares their texts, and the current names of what those are bound to. No label stores these descriptions, so the labels of 0.5 still apply.

**Cost.** As for a view, the values of literals are not compared. A repetition is skipped if someone has defined the object again with the same text in another time zone.

**Test.** The last five cases of `LabelEffectTest.repetitionIsSkippedAfterAnUnrelatedChange` failed before. Five new cases of its other test change a policy, and still fail with 42710.
