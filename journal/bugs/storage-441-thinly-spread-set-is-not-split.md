# storage-441: repair did not split a set with few files per manifest

**Symptom.** One worker copied all of a large replica set of a ring. With 12% of 24 TB, that takes 81 minutes.

**Cause.** A split took the first 256 manifests and 4,096 files in the order of the tables, and was refused below a quarter of a unit.

**Fix.** `SplitPlanner` takes the manifests with the most bytes per rewritten entry first, up to 524,288 entries, and accepts a 64th of a unit.
Splits repeat until the set has under 4.7% of its leader's bytes, so the even sets of a ring, with 4.2%, cause no rewrite.

Among 16 million files in 2,000 sets, 13 splits reduced a set from 12.5% to 4.6% of a worker. Each took 174 to 337 ms to plan and 134 to 195 ms to apply, in one process on a shared machine.

**Tests.** Both tests of `SplitPlannerTest` failed before the fix.
