# lake-824: JSON from `nyala sql` loads back with documents as strings

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** `nyala sql --format json` prints `json`, `jsonb`, struct and map values as strings. `nyala load` stores such a string in a `json` or `jsonb` column as a JSON
string, so `document ->> 'kg'` is NULL, and refuses it for a struct.

**Cause.** `ExportPrinters.writeJsonValue` has no case for the JSON types.

**Fix.** Those values are written as JSON.

**Test.** `LoadValueRulesTest#jsonOutputLoadsBackAsDocuments`.

**Cost.** A script that parsed the strings needs a cast to `text`.
