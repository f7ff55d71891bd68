# rollup-710: one rollup with a long condition ended all builds

**Found by** a model tester of overload.

**Symptom.** After `CREATE ROLLUP` with a sum of 2,700 terms, no worker built any rollup, also after restarts, and `system.rollups` failed with 54001.

**Cause.** The builder analyzed the definition on a small stack, and nothing caught the `StackOverflowError` that ended its thread.

**Fix.** All threads now have the stack of a session, so this rollup is built. Any other failure of one object or one build, a stack overflow included, becomes that object's `error`, and the pass goes on.

**Test.** `RollupBuildTest.rollupWithALongConditionIsBuiltAfterARestart`.

**Cost.** None.
