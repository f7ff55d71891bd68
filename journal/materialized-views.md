# Materialized views

**Problem.** A materialized view is read like a table, and depends on its relations like a view.

| Option | Verdict |
|---|---|
| A view with a hidden table | Dependencies come free, but indexes, rollups, time travel and every system table about files would need a translation, and a cascade would leave the table behind |
| A table with a hidden view | The reverse: a cascade would drop only the view |
| **A table with its query in a catalog object** | Built. The catalog's two searches for dependent views also decode those objects, so a cascade is still one change. Old logs have none, so they replay as before |

A refresh runs in a scope whose session role and current role are the owner. Checking only the owner's privileges, as for a view, is not enough: a policy that tests `current_user` would
store the refreshing superuser's rows for the owner to read. `refreshRunsAsTheOwner` fails without that scope.

A refresh records a read of the view before it replaces the rows. Otherwise a slow refresh could overwrite the newer rows of a concurrent one.
