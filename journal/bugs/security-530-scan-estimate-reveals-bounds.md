# The estimate for the scan limit depended on hidden bounds

Since [security-472](security-472-scan-limit-avoided.md) the row count of the estimate is independent of the files that match. Its column share was not. A scan drops a condition that the bounds of all its files prove,
and with it the policy's column. `weight = 1 OR weight = 7000` selected a file through a hidden row, so the scan kept that column; with 7001 it did not. A reader who moves the estimate near
`max_scanned_bytes`, by the selected columns or the length of an `IN` list, so learns whether a file's bounds include a value.

The estimate now takes the columns of the scan as it was planned, before the reader's conditions were compared with any file. `RowPolicyTest.scanEstimateDoesNotDependOnTheFilesThatMatch` bisects the limit
to get the exact estimate, which was 3,748 bytes against 750. The earlier test tried three limits, none of which was between the two estimates.

After the fix the same bisection compared 44 pairs of statements, of which one literal matches only a hidden row: on a partition key, a sort key, an index, a rollup, join keys and a scalar subquery, through a policy, a
join view and an aggregating view. No pair differed.
