# load-30: one text value of 17 MB could not be inserted

**Found by** a model tester of the runtime's limits, also on 6b86ebf. The documented limit of a value is 128 MiB.

**Cause.** The column statistics of a commit carried the whole minimum and maximum, and a commit may have 30 MiB. The catalog
shortened them only afterwards.

**Fix.** `StatisticsCollector` shortens text and `bytea` bounds to the 16 characters that the catalog keeps. They serve only estimates.

**Test.** `StatementLimitsTest.storesAValueBelowTheLimitAlone`. With the fix reverted, it fails with "the commit has 34000202 bytes of metadata".

**Cost.** None.
