# load-26: an export trimmed bpchar partition values

**Found by** a model tester of the loading fixes.

**Symptom.** `'a  '` was exported as `'a'`. The fix of load-14 caused this. An empty `"char"` value loaded as NULL.

**Cause.** The cast to text removes trailing spaces. An empty directory value was NULL for every type outside the character types.

**Fix.** The export uses the output text of `bpchar`, and `"char"` counts as text in directory names.

**Test.** Further cases of `ExportTest.keepsPartitionValuesApartThatCompareAsEqual` failed before the fix.
The original script passes.

**Cost.** None.
