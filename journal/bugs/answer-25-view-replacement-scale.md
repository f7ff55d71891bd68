# answer-25: CREATE OR REPLACE VIEW refused another scale of a computed numeric

**Found by** a model tester of answers. Replacing `sum(price * 1.19)` by `sum(price * 1.2)` failed with 42P16; PostgreSQL accepts it.

**Cause.** A view stores the precision and scale that the analyzer derives, and rounds to them. The catalog therefore required equal types.

**Fix.** From feature level 4, a `numeric` column may change both, and from level 5 a `numeric` within a nested column. `ViewReplacement` analyzes each view that uses
such a column again, and replaces its types in the same commit, and so on for the views on those. The catalog still refuses to retype a column that a view uses, so the
statement first releases the columns of the dependents that it knows. One that another transaction has created meanwhile makes the commit fail with 40001, and an
autocommit statement is executed again.

A model tester of that fix found two gaps with whole rows. A view of a whole row also has the fields that were appended later, which are not among its dependencies, so a view that selected one
rounded it. And storing a whole row's current type was refused once its fields had changed. Such a column now keeps its stored type, which no reader uses, and always counts as changed.

| Option | Why not |
|---|---|
| Store computed columns as unconstrained `numeric` | The views of earlier releases would keep the bug |
| Ignore the stored scale when a view is read | `DESCRIBE` and `pg_attribute` would show another type than the query has |

**Tests.** Five `replacement...` tests of `DefinitionTest` failed before the fix. They cover chains, a view that is reached twice, arrays, whole rows, a temporary view and
another owner. One of them had asserted the refusal, and now asserts the result. The tester's script passes.

**Cost.** Feature level 5. A declared scale may change too, which PostgreSQL refuses. As after any change of a type, other sessions lose their temporary views on that column.
