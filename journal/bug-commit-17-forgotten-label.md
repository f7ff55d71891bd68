# commit-17: a label is forgotten after a million later ones

**Open.** Found by a model reviewer of the documented limits. A repetition after a million later labels, in any table, stores its rows again.

**Cause.** Every node holds the labels in one log of 16-byte entries, whose oldest chunk is dropped at 16 MiB.

**Considered, and not attempted.** An entry is a hash of the table and the label, so the log cannot keep a quiet table's labels longer, or
tell that a given table has lost some. Refusing a label that may have been forgotten would refuse every new one too. A log per table needs
a new format, and a bound for many tables.

**Test.** `LabelRetentionTest` is marked as expected to fail.
