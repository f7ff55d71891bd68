# commit-24: a labelled removal was applied twice

This entry also describes commit-25 and commit-26.

**Found by** a model tester of the fix of [commit-10](commit-10-labels-of-all-writes.md), before its release.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| commit-24 | A labelled `DROP PARTITION (at < now())`, and a `TRUNCATE` after an INSERT into a temporary table, were applied twice | The key of the cluster label held the evaluated bound, and the statistics of the flushed buffer | A removal records two labels, one by its text and one by its partitions. A key holds only what every repetition shares |
| commit-25 | A label hid a transaction that differed in a temporary view, a custom setting or its role | None of them was compared | The content covers the role, the time zone, the custom settings and, beside a row change, all temporary definitions. The key of `ALTER DEFAULT PRIVILEGES` covers its role |
| commit-26 | Concurrent `DROP PARTITION`s under one label failed with 42710 | The catalog compared the marker like a label | It ignores markers. They need feature level 3 |

Looking for other keys that change between executions showed two more. A repeated `TRUNCATE` with `IMPORT NEW FILES` found no file, so
it had no table label and truncated again; it now fails with 42710. `CREATE TABLE IF NOT EXISTS ... FROM FILES` had a table label only
the first time.

**Tests.** New cases of `LoadLabelTest`, and `LoadLabelsTest`. With the fix taken out, two repetitions (commit-24), two other transactions
(commit-25), the marker (commit-26) and the cases of `IMPORT NEW FILES` and `FROM FILES` fail. That of `ALTER DEFAULT PRIVILEGES` fails without the
role in the key. The tester's three scripts failed without the fix, and pass with it.

**Cost.** A repetition of a statement other than a load or a removal fails with 42710, and changes nothing, if its role, time zone or
custom settings differ. A removal records up to three labels.
