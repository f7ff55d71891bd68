# answer-702: the caller binds the literals of a function (open)

**Found by** model testers of query answers and of clients.

**Symptom.** A view returned other rows than its own query, and than its restored dump. A policy with `'now'` in a function kept the time of `CREATE POLICY`, and showed expired rows.

**Cause.** A body was inlined before the `LiteralBinder` of the view, policy or prepared statement ran. A function stored neither its form nor any value.

**Fix.** Format version 2 stores both. `FunctionExpansions` binds a body's own literals before its caller sees them: to the stored values after `RETURN`, and to a cast that the executing
statement evaluates in a quoted body. A dump keeps the form, and prints the values.

A function of version 1 counts as quoted, which is what its direct calls did. A view or policy that has recorded one of its literals keeps that value, so that the upgrade changes no rows and
lets no reader move a policy's bound by `SET TimeZone`. A recorded `'now'` or `'today'` is dropped. Such a view can be dumped only in a zone that gives the recorded value.

**Rejected.** Rewriting the text at `CREATE FUNCTION` needs no format, but a `regclass` literal would not follow a rename.

**Cost.** Feature level 7. Until then a `RETURN` body with such a literal is refused. A view of 0.5 in another zone still differs from its query until the function is replaced.

**Test.** `FunctionDefinitionTest` and `FormerDefinitionTest`.

**Open.** `FormerFunctionTest` is expected to fail: in UTC, a view that recorded the literal of a version 1 function in Asia/Tokyo differs from its query. Policies, which record literals in the same way, have no test of their own.
