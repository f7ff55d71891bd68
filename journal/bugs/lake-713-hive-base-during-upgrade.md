# lake-713: an import during an upgrade could load a truncated Hive table's rows

**Found by** a model reviewer who read the journal.

**Symptom.** Not seen. An empty base directory that only a worker of release 0.4 has is missing from the listing.

**Cause.** That release does not report such directories; see [load-190](load-190-truncated-hive-table.md).

**Fix.** Below feature level 6, an import of any transactional Hive table is refused, unless it says `ALL_FILES_CURRENT`.

**Test.** `TableFormatsTest.hiveBaseIsRefusedWhileAWorkerMayOmitALaterOne`, which tests the rule and not a mixed cluster.
