# load-51: Parquet loads stored values outside the range of `oid`

**Found by** a model tester of file formats.

**Symptom.** An `oid` column accepted -5 and 1099511627777. Clients read other values in the binary format than in the text format.

**Cause and fix.** `ValueValidator` had no range for `oid` and the `reg` types. It refuses values outside 0 to 4294967295 with 22003.

**Test.** `LoadExactnessTest.refusesAnOidOutOfRange`, which failed before the fix. The tester's script passes.

**Cost.** A negative `INT32` is refused too, although a cast would wrap it around.
