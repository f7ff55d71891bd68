# lake-704: a link into a Delta Lake table returned removed rows

**Found by** a model tester of the connectors.

**Symptom.** An external table over a symbolic link to a partition showed both versions of an updated row.

**Cause.** Only the parents of the URL were searched for a log.

**Fix.** The real parents of each directory and of each linked file are checked too, with the import's `TableFormats`, as far as `external-locations` covers them.

**Test.** `ForeignValuesTest.linkIntoADeltaTableIsRefused`.

**Cost.** One more `lstat` per local file in each refresh.
