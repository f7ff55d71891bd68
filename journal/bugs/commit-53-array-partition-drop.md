# commit-53: DROP PARTITION failed on an array key

**Found by** a model developer. `DROP PARTITION (tags = '{1,2}')` failed with 0A000, "type anyarray is not supported".

**Cause.** The check that the value is not rounded casts its text back to the key's type without modifiers, and named that type by its kind alone.

**Fix.** It names the element type too.

**Tests.** `DefinitionTest.dropsPartitionsByAnArrayKey` and `roundedArrayDropsNoPartition`; all eight cases failed before the fix. There is no script.

**Cost.** None.
