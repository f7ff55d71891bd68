# operations-2: an upgrade changed the rows of stored views, or broke them

**Found by** a model tester of the operator's tools.

**Symptom.** After an upgrade from dbed90a, `FROM trucks anti JOIN trips` in a view returned the opposite rows. `SELECT *` views on system
tables failed with 42846. A `timestamptz` literal, which had followed the reader's time zone, was silently read in UTC.

**Cause.** A view's text is parsed and analyzed at each use, with the current grammar and the current system tables.

**Fix.** A view has a `ViewDialect`: 1 without bindings, and otherwise the number at their end. Its text is translated by quoting the words
that became keywords later, which needs no second parser and also prints correctly. `system-columns.txt` lists the columns of every
system table per dialect, and a view sees only those. That also keeps a new column from making a name ambiguous, and a new system table from
hiding a user's table. The lists were printed from the classes of dbed90a and 6b86ebf8; 115086e has the columns of dbed90a.

The two released meanings of a literal without a zone contradict each other, and following the reader again would let a reader widen a view. So
such a view works where both agree, and otherwise fails with a message that names the literal and the remedy.

**Tests.** `ReleasedDataTest.viewsKeepTheGrammarAndTheSystemTablesOfTheirRelease`, on a new fixture of dbed90a, failed before the fix.
`SystemTablesTest` fails when a system table changes without a new dialect.

**Original script.** `upgrade_changes_or_breaks_views.py` passes: all five views return their earlier rows.

**Cost.** The bindings gain a trailing number, which 6b86ebf8 ignores. A view of dbed90a with such a literal must be replaced before it can be
read outside UTC. If 6b86ebf8 has already bound a view of dbed90a, by renaming one of its tables, its origin is unknown and it keeps the meaning that it had there.
