# commit-50: a temporary view of an open transaction rounded after another session changed a scale

**Found by** a model tester of writes. The view returned 1.33 for 1.331889, also after the commit. For a view beneath it, the fix of answer-25 had opened the way;
for a table, 6b86ebf8 has it too.

**Cause.** A temporary view is dropped when the types that it uses differ from those at its commit. Nothing compared them between its creation and that commit.

**Fix.** Its transaction verifies those columns, as for a permanent view, and fails with 40001 at its next statement.

**Test.** `DefinitionConflictTest.uncommittedTemporaryViewDoesNotOutlastTheTypeOfItsColumn` fails without the fix. Both variants of the tester's script pass.

**Cost.** A plain rename of such a column fails the transaction too.
