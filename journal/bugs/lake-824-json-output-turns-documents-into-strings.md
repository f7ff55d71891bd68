# lake-824: JSON from `nyala sql` loads back with documents as strings (open)

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** `nyala sql --format json` prints `json`, `jsonb`, struct and map values as strings. `nyala load` stores such a string in a `json` or `jsonb` column as a JSON
string, so `document ->> 'kg'` is NULL, and refuses it for a struct.

**Cause.** `ExportPrinters.writeJsonValue` (`ExportPrinters.java:84`) has no case for the JSON types.

**Proposed fix, not built.** Write those values raw. That changes the output for existing scripts, so it needs an upgrade note.

**Test.** `KnownClientBugsTest#jsonOutputLoadsBackAsDocuments`.
