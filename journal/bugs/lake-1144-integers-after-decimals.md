# lake-1144: a refresh failed if integers followed decimals

**Found by** a model tester of clients and connectors.

**Symptom.** A tree of `decimal(10,2)` with a new file of `int32` failed every refresh with 42804.

**Cause.** `ColumnChanges.widenType` handled only the other order.

**Fix.** It treats an integer as a `numeric` of its digits in both.

**Test.** `ForeignValuesTest.refreshWidensIntegersToFractions`, whose last step failed before.
