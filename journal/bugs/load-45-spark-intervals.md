# load-45: Spark's intervals loaded as counts of microseconds or months

**Found by** a model tester of file formats, as a gap in the fix of [load-16](load-16-csv-heuristics.md).

**Symptom.** The difference of two dates, 3 days, was stored as the `bigint` 259200000000, and `interval '1-2' year to month` as the `integer` 14.

**Cause.** Spark writes plain integers, and states the type only in the JSON schema of its footer, which was not read.

**Fix.** `SparkIntervals` reads that schema, at any depth. A day-time interval is a duration in microseconds, with the rules of an Arrow duration. A year-month interval is refused
without `--allow-rounding`, like a pandas period. A scan still reads either as a number if the table says so.

**Tests.** `LoadInputTest.keepsTheUnitOfSparkIntervals` and `keepsTheUnitOfANestedSparkInterval`, which failed before the fix. The tester's script passes.

**Cost.** Such a column no longer loads into a column of numbers without `--allow-rounding`, and cannot be imported into one.
