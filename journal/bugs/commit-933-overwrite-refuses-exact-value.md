# commit-933: `INSERT OVERWRITE` refused a number for a text partition key

**Found by** a model tester of the fix of [commit-800](commit-800-overwrite-rounds-partition.md), which had caused it. No release has it.

**Symptom.** `PARTITION (year = 2026)` on a text key failed with 42883, and `0.1` on a `real` key with 22023.

**Cause.** The check compares the value with its converted form, which needs an operator for both types, and no decimal fraction equals its nearest `real`.

**Fix.** An overwrite does not check keys of text or floating-point types.

**Test.** `LiveTableOptionTest.overwriteAcceptsAPartitionValueOfAnotherType`.

**Cost.** None.
