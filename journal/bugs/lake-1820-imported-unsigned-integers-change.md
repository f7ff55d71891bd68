# lake-1820: an unsigned integer that 0.5 had imported no longer matched its bounds

**Found by** a model developer who followed the lead about indexes that [lake-723](lake-723-sign-extended-unsigned-integers.md) left. That fix caused it, so no release has it.

**Symptom.** 0.5 imported a sign-extended 200 as -56. After the upgrade the row showed 200, `level < 100` returned it, and neither `level = 200` nor `level < 0` did, with or without an index or a primary key.

**Cause.** Every reader masked the value, while the file's stored bounds held -56.

**Fix.** Only `COPY` and the scan of an external file mask it. An imported file keeps the value that 0.5 showed, like a loaded row, and the changelog's `UPDATE` corrects both. No later import accepts such a file.

**Cost.** None.

**Test.** `UnvalidatedValuesTest.signExtendedUnsignedIntegerKeepsTheValueOfItsBounds`, which failed before. An upgrade from 0.5 with the three kinds of table gives the answers of 0.5.
