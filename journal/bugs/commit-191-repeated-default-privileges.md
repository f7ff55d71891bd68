# commit-191: a retried job with two default privileges failed with 42710

**Found by** a model tester of the [rule for effects](../load-label-effects.md).

**Cause.** `ALTER DEFAULT PRIVILEGES ... GRANT` moved an existing entry to the end of the role's list. The repetition of any but the last such statement therefore assigned another value.

**Fix.** Existing entries keep their order.

**Test.** The case of `LabelEffectTest.repetitionIsSkippedAfterAnUnrelatedChange` failed before the fix.
