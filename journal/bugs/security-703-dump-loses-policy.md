# security-703: a dump has a policy that does not parse

**Found by** model testers of access control and of clients.

**Symptom.** After a rename or `ADD COLUMN` that captured a name of its subquery, a policy was dumped as `USING (SELECT 1 FROM ...)`. psql went on, and the restored table showed its hidden rows.

**Cause.** `ViewPrinter` avoids a captured name by an alias for the table, which a policy cannot have. The code assumed that the restore stops at the error. A definition that no longer
analyzed was printed as stored.

**Fix.** The style `QUALIFIED` qualifies the columns of the policy's table, and is checked against the plan. If the table's name is captured too, the condition becomes
`EXISTS (SELECT 1 FROM (SELECT new AS old) AS t WHERE ...)`. All printers return a `PrintedText`, and `DumpedDefinitions` fails a dump for any that is unverified. For policies it does so in
`pg_get_expr`, so that a dump of other tables still works.

**Cost.** A policy that is restored in the `EXISTS` form prunes no files. A view, policy or function that cannot be analyzed now fails `pg_dump`.

**Test.** `StoredDefinitionTest`.
