# commit-21: a temporary view read another session's new column

**Found by** a model tester of clients. A transaction added a column and created a temporary view of it, while another added a column too.

**Cause, fix and test.** Those of [commit-5](commit-5-view-beside-alter.md): the catalog renumbered the new column.
`temporary_view_reads_concurrently_added_column.py` passes.
