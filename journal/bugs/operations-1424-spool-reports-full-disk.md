# operations-1424: a missing data directory was reported as a full disk

**Found by** a model tester of the fix of [operations-1204](operations-1204-spool-recreates-data-directory.md), as a lead.

**Symptom.** A statement that needed the spool failed with 53100 and only a path.

**Cause.** `SpoolFile` gave that SQLSTATE to every write error.

**Fix.** It classifies the error as the other writers do, so this one is 58030, and names the exception.

**Test.** `InputSpoolTest.missingDataDirectoryIsNotReportedAsAFullDisk` failed before the fix.

**Cost.** None.
