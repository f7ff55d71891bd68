# catalog-25: `nyala recover --powered-off` hid its refusal

**Found by** a model tester of the fixes of the operator's tools. It was a gap in the fix of [catalog-3](catalog-3-override-hides-write.md).

**Symptom.** With three of four workers lost, the command waited for its timeout, and then advised itself.

**Cause.** `CatalogRecovery` merges the replicas' responses, and dropped the new field with the reason.

**Fix.** It keeps the field.

**Test.** `LostWitnessesTest.operatorLearnsWhyTooFewWorkersCannotReplaceTheWitnesses`, which failed before the fix.

**Original script.** `recover_hides_refusal.py` exits with 0.

**Cost.** None.
