# commit-33: a label hid a MERGE or DELETE whose source had changed

**Found by** a model tester of the fix of commit-11. A job refilled a temporary table in autocommit and ran the same `MERGE` under the same
label. The second `MERGE` was skipped with the notice of a repetition. A permanent source table had the same effect.

**Cause.** `DELETE`, `UPDATE` and `MERGE` were compared by their text and parameters, because a true repetition finds other target rows. So was an
`INSERT ... SELECT` beside them that read any table which the transaction writes. `DELETE FROM t ...; INSERT INTO t SELECT * FROM batch; TRUNCATE batch`
was therefore skipped too, and still emptied a temporary `batch`.

| Option | Why not, or why |
|---|---|
| Compare the source's file ids or checksums | They change with compaction, and when a retry loads the same rows again |
| Read the source at the version of the first execution | Temporary tables have no versions, and the others keep theirs for two hours |
| Hash the result of each subplan that does not read the target | Before optimization, that can be a cross product |
| **Hash the rows of each scan** | Chosen |

**Fix.** After such a statement, `SourceQuery` plans its query with the rules that read no statistics, and sums an MD5 of each row of each scan, with
that scan's filter and columns. It adds the text of each view. `SourceChecks` commits the result beside each label, as an entry that can fail a
commit with 42710 but never makes it a repetition. It needs feature level 4. The stored digests of the labels themselves are unchanged.

A true repetition must not fail for what its first execution did, so two things are not compared:

- Permanent tables whose rows the transaction writes, unless it then truncates or drops them, and empty tables that it fills from those.
- Anything, if the statements with sources change no row. The first execution may have consumed the source, and nothing is hidden.

**What stays.** `INSERT INTO u SELECT * FROM queue; DELETE FROM queue` is a repetition whatever `queue` holds; its rows stay there. System tables are not compared.

**Tests.** `LabelSourceTest`. 15 of its 26 cases fail without the check; the others are repetitions that must succeed. The tester's script passes.
Once, the digests were also computed for every query of the SQL logic files and of TPC-H, without an error.

**Cost.** A repetition fails with 42710, and changes nothing, if the source rows have changed since the first execution, as an `INSERT ... SELECT` always
did. A labelled statement reads its sources once more, without the pruning that join keys give. In one run at a load average of 95, an `UPDATE` of 99 rows from a source of
5 million took 1.7 s instead of 0.1 s, and a `MERGE` of all of them 7.5 s instead of 7.2 s. Each label of such a transaction takes a second entry.
