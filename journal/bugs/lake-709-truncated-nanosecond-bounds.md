# lake-709: truncated nanosecond statistics decided a condition

**Found by** a model tester of the connectors.

**Symptom.** A value 500 ns after a constant was omitted by `>` and returned by `<=`, instead of failing the query.

**Cause.** Both bounds were truncated to microseconds, in footers and in manifests.

**Fix.** The maximum is rounded up. File bounds from statistics were already marked inexact, so `max()` does not return it.

**Stored bounds.** The refresh state now ends with `TableSource.DERIVATION_VERSION`. A refresh that finds another one derives the bounds and column mapping of every present file again, and replaces only the entries that differ. Replacing all of them was rejected, since a table that has grown over many refreshes need not fit one commit.

**Test.** `ForeignValuesTest.truncatedNanosecondsDecideNoCondition`.

**Cost.** The first refresh of a tree after the upgrade reads all footers.
