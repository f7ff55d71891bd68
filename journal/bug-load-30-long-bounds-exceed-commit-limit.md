# load-30: one text value of 17 MB cannot be inserted (open)

**Found by** a model tester of the runtime's limits, also on 6b86ebf. The documented limit of a value is 128 MiB.

**Cause.** A commit carries the whole minimum and maximum of each column, and may have 30 MiB.

**Not attempted.** The bounds must be shortened before they are sent, as the stored ones are.

**Test.** `StatementLimitsTest`, marked as expected to fail.
