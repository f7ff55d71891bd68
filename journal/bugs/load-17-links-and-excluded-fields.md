# load-17: a tree was loaded twice, and --create stored an excluded field

**Found by** a model tester who followed up earlier leads.

**Symptom.** `latest -> batch-2` doubled the rows of that batch. `--create --exclude-column g.ssn` created and filled `ssn`.

**Cause.** The walk followed links without remembering files. Inference applied exclusions to columns only.

**Fix.** Files are told apart by their real paths. Two paths of one file with different `column=value` directories are an error.
Inference removes excluded fields, also for `CREATE TABLE FROM FILES`.

**Test.** Two cases of `LoadInputTest`, which failed before the fix.
The two cases of the original script that concern loads pass.

**Cost.** None.
