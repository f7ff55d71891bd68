# security-702: UNDROP restores a table without its restrictive policy

**Found by** a model tester of access control.

**Symptom.** After `DROP TABLE members, shipments CASCADE` and `UNDROP` of both, readers saw all rows. `DROP SCHEMA a, b CASCADE` did the same.

**Cause.** `DropCommand` added one change per name, so the first drop cascaded to the policy of a table that the same statement dropped.

**Fix.** The statement adds all its drops together, and only the policies of surviving tables count as dependents. That statement no longer needs `CASCADE`.

A restored policy whose relation, column or function is gone stays, with a warning. Its readers fail, and so does a dump. A missing function used to let another overload take the call;
it is now an error. Dropped roles leave the policy, since a dump printed an empty `TO` for them.

**Rejected.** Refusing such an `UNDROP`: a view or function cannot be restored, nor can two tables whose policies read each other, so the rows would be lost.

**Test.** `StoredDefinitionTest`.
