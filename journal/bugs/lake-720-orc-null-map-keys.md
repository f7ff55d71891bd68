# lake-720: a load dropped the entries of an ORC map whose key is NULL

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** The load succeeded without those entries.

**Cause.** The library's map reader removes them.

**Fix.** A map has the streams of a list, so the library reads it as a list of structs. A NULL key fails the load, and a map with nested keys becomes an array of entries, as for Parquet. Excluded columns are no longer converted, so the rest of such a file can be loaded.

**Test.** `LoadValueRulesTest.orcCharLosesItsPaddingAndAMapKeepsItsEntries`.
