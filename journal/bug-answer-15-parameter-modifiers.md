# answer-15: `PREPARE` applied the modifiers of its parameter types

**Found by** a model tester of clients. `PREPARE p (numeric(4,1))` turned 1.25 into 1.3; PostgreSQL ignores the modifier.

**Cause and fix.** The declared types were used as written. Their modifiers are now removed, except inside an array or a struct.

**Test.** `SnapshotTest.aParameterOfPrepareHasNoTypeModifier`, which failed before the fix.

**Cost.** None.
