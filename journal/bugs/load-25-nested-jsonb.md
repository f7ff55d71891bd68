# load-25: nested jsonb of an edited export stayed unnormalized

**Found by** a model tester of the loading fixes.

**Symptom.** The fix of load-14 reached only top-level columns.

**Cause.** The conversion of nested values skips equal types.

**Fix.** Every `jsonb` part of the file counts as `json` before the conversion is chosen.

**Test.** `LoadInputTest.normalizesJsonbThatAnotherProgramHasRewritten` now has an array, and failed before the fix.
The original script passes.

**Cost.** As for load-14.
