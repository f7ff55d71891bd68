# answer-15: `PREPARE` applied the modifiers of its parameter types

**Found by** a model tester of clients. `PREPARE p (numeric(4,1))` turned 1.25 into 1.3; PostgreSQL ignores the modifier.

**Cause and fix.** The declared types were used as written. Their modifiers are now removed, also inside arrays, maps and structs, which the first fix missed.

**Test.** `SnapshotTest.aParameterOfPrepareHasNoTypeModifier`, which failed before each of the two fixes.

**Cost.** None.
