# lake-1721: the docs did not say that a view blocks a refresh which widens its column

**Found by** a model tester of clients and connectors.

**Symptom.** Once a new file added a struct field, each refresh failed with 0A000, so a table with `refresh_interval` kept its old rows.

**Cause.** A refresh widens a column as `ALTER COLUMN ... TYPE` does, which a view prevents, as in PostgreSQL. The docs named only dropped and replaced columns.

**Fix.** The docs state it, with the remedy. The refusal stays: it names the view, is logged and counted, and leaves the table at its last refresh. Deriving the types of dependent views again would be a new feature, and was not tried.

**Cost.** None.

**Test.** `ForeignValuesTest.refreshWidensTheColumnOfAViewThatItsTransactionCreatesAgain` covers the refusal and the remedy. It needed no change of the code.
