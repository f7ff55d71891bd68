# commit-32: a label hid a RECORD_ONLY import of another path

**Found by** a model tester of the fix of commit-11. The second path was not recorded, so `IMPORT NEW FILES` stored its rows again.

**Cause.** The digest covered only added files, and such an import adds none.

**Fix.** It covers the recorded sources of an import without files. The second import fails with 42710.

**Test.** `LoadLabelTest.recordOfOtherFilesIsAnError` failed before the fix.
The tester's script passes.

**Cost.** None known.
