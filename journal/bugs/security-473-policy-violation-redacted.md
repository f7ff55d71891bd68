# A policy violation lost its message

If a policy's condition could fail, a violation said only "insufficient privilege", since the barrier redacted it like an error that quotes a value. `ON CONFLICT` also had the wording of `MERGE`.
Both now have PostgreSQL's text. `RowPolicyTest.conflictWithAHiddenRowHasTheMessageOfPostgres` failed before the fix.
