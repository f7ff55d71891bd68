# lake-701: ORC timestamps before 1970 were wrong

**Found by** a model tester of the connectors.

**Symptom.** Spark's `1960-06-01 12:00:00.0005` loaded one second early. Times before 1966 that were written in Oslo, Stockholm or Amsterdam were off by hours. A writer's zone of `PST` or `EST` was refused.

**Cause.** Writers round the seconds toward zero: Apache's from milliseconds, Trino's from microseconds. The library undoes only the latter, and converts with Joda-Time, which keeps histories of zones that the JDK has merged.

**Fix.** The library reads the seconds as a column of integers, which gives the NULL values and the nesting. `OrcSecondaryStreams` reads the nanoseconds beside it with the library's stripe reader. `OrcColumns.decodeTimestamp` combines them by the writer's id, with the JDK's zone rules.

**Limit.** The Java writer stores a fraction of at least 1 ms in the last second of 1969 like the same fraction in the first second of 1970. No reader can tell them apart.

**Test.** `LoadValueRulesTest.orcTimestampsAreThoseThatTheWriterSaw` and `orcFractionsStayWithTheirSeconds`.

**Cost.** The streams of timestamps are read twice.
