# commit-706: `ROLLBACK TO` kept a producer's number

**Found by** a model tester of live tables.

**Symptom.** A transaction wrote without a number, then wrote with one inside a savepoint, and rolled that back. The commit recorded the number, so the repetition of the second write was skipped. If the number was used, the first write was lost.

**Cause.** The number under which the transaction had written was no part of a savepoint.

**Fix.** It is now saved and restored with the savepoint.

**Test.** `ProducerTest.rollbackToSavepointDiscardsTheSequenceOfItsWrites`, which failed before the fix.

**Cost.** None.
