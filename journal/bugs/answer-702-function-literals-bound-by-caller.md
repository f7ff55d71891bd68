# answer-702: the caller bound the literals of a function

**Found by** model testers of query answers and of clients.

**Symptom.** A view returned other rows than its own query, and than its restored dump. A policy with `'now'` in a function kept the time of `CREATE POLICY`, and showed expired rows.

**Cause.** A body was inlined before the `LiteralBinder` of the view, policy or prepared statement ran. A function stored neither its form nor any value.

**Fix.** Format version 2 stores both. `FunctionExpansions` binds a body's own literals before its caller sees them: to the stored values after `RETURN`, and to a cast that the executing
statement evaluates in a quoted body. A dump keeps the form, and prints the values.

**Functions of 0.5.** The two forms have the same stored bytes and different answers in PostgreSQL, so no rule gives its answer for both. The rule that was chosen makes all uses agree.
When the cluster reaches level 7, `FormerFunctions` appends to each such function the values that its views and policies have recorded, and every call then uses them. That is the meaning of
`RETURN`, the form in which 0.5 printed every function. A literal that no caller has recorded, and `'now'` or `'today'`, is read by each statement, also through a view. A direct call also looks up a name
whose recorded object has been dropped; the first version failed it with 42P01.

If callers disagree, those of the function's owner and of superusers win, then views, then the oldest. A policy always keeps a value that it has recorded, so neither the upgrade nor `SET TimeZone` moves its bound.

**Rejected.**

- Rewriting the text at `CREATE FUNCTION` needs no format, but a `regclass` literal would not follow a rename.
- Leaving each view its own value, the first fix: the view differed from its query in other zones.
- Reading the literal in the reader's zone everywhere: the upgrade would change the rows of views, and a reader could move the bound of a filtered view.
- Looking up the callers' values at each call: `CREATE VIEW` or `DROP VIEW` by any role would change what the function returns to all others.

**Cost.** Feature level 7. Until then a `RETURN` body with such a literal is refused, and a view keeps its own value. At that level the direct calls of a quoted function of 0.5 that has a view or
policy stop following the session's zone, and a view that disagreed with another caller changes its rows. A policy that disagrees with the function cannot be dumped until the function is replaced.

**Test.** `FunctionDefinitionTest` and `FormerDefinitionTest`, whose three cases named `upgrade...` failed without the conversion. They replace `FormerFunctionTest`. A cluster of 0.5 was also upgraded once
by a script: a view, a materialized view, a policy and the direct call each had 33 rows in UTC and Asia/Tokyo, also after a restart, and `pg_dump` succeeded in UTC.
