# A materialized view changed the settings of the superuser who refreshed it

An ordinary role's view called `set_config('search_path', ...)`. After a superuser's `REFRESH`, that session kept the path, so its later statements would have used the role's tables.
A refresh now refuses `set_config`. Restoring the settings afterwards would also work, but the refresh itself reads some of them for its commit.
`RowPolicyTest.refreshBySuperuserGivesTheOwnerOfAMaterializedViewNothing` failed before the fix.
