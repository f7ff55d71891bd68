# load-29: an exported "char" above 127 does not load

**Found by** a second model tester of the fixes.

**Symptom.** `nyala load` refuses the export of a table whose `"char"` partition value is `\377`. Nothing is stored.

**Cause.** By reading: `ExactText` compares the parsed character with its octal text. `ValueValidator` allows one byte, and such a
value has two in UTF-8, so other columns are probably refused too.

**Fix.** None was tried.

**Test.** `ExportTest.loadsAnExportedCharAbove127` is expected to fail.

**Cost.** None.
