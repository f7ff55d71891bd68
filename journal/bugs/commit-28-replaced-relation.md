# commit-28: a migration followed a replaced relation

This entry also describes commit-29.

**Found by** a model tester of the fix of [commit-1](commit-1-verified-definitions.md), before its release.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| commit-28 | `DROP COLUMN` after a copy of that column hit a table that had been swapped in since | The new table had not been read, so nothing was checked | Every `DROP COLUMN` checks for a replacement |
| commit-28 | Replacing a view by a copy of its rows undid a concurrent `CREATE OR REPLACE VIEW` | Only table scans counted as reads | Each relation that the analyzer reads counts, and a drop or rename verifies its name and definition as of that read |
| commit-29 | `UNDROP` failed with 40001 after a drop of the same name in another schema | The verification ignored the schema | It has the schema |

A statement that is planned again now forgets all reads of its first plan, which could cause a false conflict on a lagging worker.

The tester also saw a rebuild by `LIKE ... INCLUDING COMMENTS` lose a concurrent comment, so the comments are verified too.

**Tests.** Five cases of `DefinitionConflictTest` failed before the fix.
Both of the tester's scripts pass.

**Cost.** Those transactions of commit-28 fail with 40001.
