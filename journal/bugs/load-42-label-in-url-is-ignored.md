# load-42: `nyala load` ignored a `load_label` in its URL

**Found by** a model tester of the clients, as an untried lead.

**How it showed.** Two loads with `?options=-c load_label=monday` stored their rows twice.

**Cause.** Without `--label` the command set the label to the empty string.

**Fix.** It sets the label only if it has that option, and reports a skipped load for any label.

**Test.** `LoadCommandTest.usesTheLabelOfTheUrl`, which failed before the fix.

**Cost.** None.
