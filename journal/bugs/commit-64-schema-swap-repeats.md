# commit-64: a labelled swap of schemas was repeated under another search path

**Found by** a model tester of the fix to commit-63. `6b86ebf` repeats it too.

**Symptom.** A labelled script had an unqualified `DROP TABLE IF EXISTS`, and swapped two schemas with `ALTER SCHEMA ... RENAME`. Its repetition with another leading schema in `search_path` swapped them back, in 8 of 8 runs.

**Cause.** The keys of such a script hold the schemas that the `DROP` has searched, which differ. The markers that catch this covered only renamed relations and columns.

**Fix.** A renamed schema gets the same marker, so the repetition fails with 42710.

**Test.** `LoadLabelTest.swapOfSchemasIsNotRepeatedBesideADropFromANewLeadingSchema` failed without the fix.

**Cost.** One more marker per renamed schema, in labelled scripts with `IF EXISTS`. No format changes.
