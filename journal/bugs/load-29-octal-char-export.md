# load-29: an exported "char" above 127 did not load

**Found by** a second model tester of the fixes.

**Symptom.** `nyala load` refused the export of a table whose `"char"` value is `\377`. Nothing was stored.

**Cause.** Such a byte is held as a private-use character. `ExactText` compared that with the octal text of a directory name, and
`ValueValidator` allowed only one byte of UTF-8 in a file.

**Fix.** Both ask `InternalChars`, which has moved to `core/vector` for that.

**Test.** `ExportTest.loadsAnExportedCharAbove127`. With the fix reverted, the load of the export fails.

**Cost.** None.
