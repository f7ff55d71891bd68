# Binding views once, and security barriers

## The problem

A view was its text, analyzed again in each reader's session. `at >= '2025-01-01'` selected other rows in Tokyo than in
UTC, so a role that could read only the view could widen it with `SET TIME ZONE`. A prepared statement changed in the same
way. Because names were looked up again, nothing below a view could be renamed, which dbt does on every run.

## What is stored

| Option | Why not |
|---|---|
| The analyzer's plan | Every operator, function signature and coercion becomes an on-disk format, and a fix of the analyzer never reaches old views. It also needs a plan-to-SQL printer |
| The syntax tree with ids | The tree changes with every new piece of syntax |
| The text, with literals replaced by their values | `GROUP BY at >= '2025-01-01'` has the literal twice and only one survives in the plan, so the replaced texts would no longer match |
| The text and the definer's time zone | A change of the zone's rules changes the view, and `'now'` and `'t'::regclass` need more state |
| **The text and its bindings** | Chosen. The SQL text is the one format that every later release must read anyway |

The bindings hold the id of each relation and column with the name that it had, and the value of each literal whose input
function reads the session. The analyzer resolves the text against those names. Literals are replaced in the finished
plan, by text and type, because casts are created in many places and all of them end there.

A whole row is the exception: PostgreSQL gives it the table's current columns and names. A field of it is still bound by
id, so `ViewExpansion` translates the fields of a record that came from a whole row.

Views of earlier releases have no bindings. The catalog's log holds requests, and an old request to rename their table was
refused, so it must be refused on replay too. The state machine therefore still refuses a rename below an unbound view,
and the coordinator binds such views in the same commit. Their literals are read in UTC, since the definer's zone was never
recorded.

Prepared statements keep only the zone and time of their preparation. The first guess was to fix their names too, but
PostgreSQL resolves them again after a change of `search_path`, and applications with a schema per tenant depend on that.

## The shown definition

Replacing names in the text can capture or collide: `USING (id)` after one `id` is renamed, `*` after `ADD COLUMN`, a table
renamed to the name of a `WITH` query. `ViewPrinter` does not enumerate those cases. It edits the text, analyzes the result,
and accepts it only if the plan is equal to the view's. The last resort wraps each table in a subquery with the old names,
where nothing can collide.

## The barrier

Pushing only conditions that cannot fail is not enough: `number > 5` is harmless, until it moves through the view's
projection, becomes `code::int > 5`, and then moves below the view's join. So `PushPredicates` moves nothing through a
`SecurityBarrier`. `InferPredicates` already copied safe conditions to scans and checked them again after each projection,
so it provides the pruning. The price is that such a condition is evaluated twice.

`EXPLAIN` leaked in three ways: estimates give the range of a column, file counts give the existence of a partition, and a
scan without files is replaced by an empty relation. Hiding the annotations leaves the third, so a statement with a barrier
shows a plan from only the rules that read no data.

The first version missed two more outputs: the web page shows a statement's profile to its user, and `scanned_row_count`
in `system.queries` tells whether file bounds excluded a condition, which allows a binary search for a hidden maximum.
Both are now hidden from the user. Elapsed time carries the same signal, with noise, and cannot be hidden.

## REVOKE under REPEATABLE READ

The transaction compared its own grants between the pinned and the current snapshot. That missed the owner of a view, and
a relation that was dropped after the revocation, whose grants are gone. Failing at every concurrent drop would end
unrelated transactions, so the analyzer now checks each relation that it resolves, for the role that reads it.
