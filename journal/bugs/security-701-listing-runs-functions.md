# security-701: listing views runs their owners' functions

**Found by** a model tester of access control.

**Symptom.** A view had `LIMIT length(set_config('search_path', ...))`. A superuser who read `pg_views` got that search path, and wrote into the owner's table.

**Cause.** The analyzer folds `LIMIT`, `OFFSET`, frame offsets, sample percentages, `AS OF` and `PARTITION` values. It did so in every analysis: for printing, `CREATE VIEW`, `EXPLAIN`
and `PREPARE`, and speculatively before the fence had confirmed the session's privileges.

**Fix.** `Scope.isEvaluated` decides for all those clauses. An analysis that prints or stores a definition calls no volatile function and no session function, which also ends the
recursion of `LIMIT length(pg_get_viewdef(...))`. One that describes or explains, or serves `WITH NO DATA`, makes no call with an effect. An execution makes it after the fence, and
`VolatileValues` keeps the value for its other analyses.

**Rejected.** A placeholder for `random()` and `clock_timestamp()` in `EXPLAIN` and Describe too: the columns of `AS OF clock_timestamp()` depend on the value. Refusing volatile calls in
these clauses would break stored views. The arguments of `EXPLAIN EXECUTE` are still evaluated, as in PostgreSQL.

**Cost.** A statement with such a call is planned twice. `CREATE VIEW` no longer reports a negative `LIMIT` that comes from a setting.

**Test.** `DefinitionEffectTest`, which takes each folded clause through each listing and each statement that does not execute. `VolatileValuesTest` covers the speculation; no test delays a real fence.
