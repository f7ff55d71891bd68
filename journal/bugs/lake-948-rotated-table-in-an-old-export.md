# lake-948: an export directory of 0.5 refused a rotated table

**Found by** a model tester of the fix of [lake-727](lake-727-export-replaces-another-table.md), before any release had it.

**Symptom.** A job that renames `t` to `t_old`, creates `t` and exports it was refused at its first run after the upgrade, until `t_old` was dropped.

**Cause.** Release 0.5 recorded no name, so the current name of the recorded id stood in for it. That cannot tell a rotation from a mistaken directory.

**Fix.** A directory without a recorded name accepts any table, as it did in 0.5. An export that finds nothing changed now commits a snapshot if the source is not yet recorded, or has another name, so the first export after the upgrade protects the directory. The replaced table's files stay for `--retain-hours` in any case.

**Test.** `IcebergExportTest.directoryWithoutARecordedSourceAcceptsARotatedTable`.
