# The estimate for the scan limit depended on hidden bounds

Since [security-472](security-472-scan-limit-avoided.md) the row count of the estimate is independent of the files that match. Its column share was not. A scan drops a condition that the bounds of all its files prove,
and with it the policy's column. `weight = 1 OR weight = 7000` selected a file through a hidden row, so the scan kept that column; with 7001 it did not. A reader who moves the estimate near
`max_scanned_bytes`, by the selected columns or the length of an `IN` list, so learns whether a file's bounds include a value.

The estimate now takes the columns of the scan as it was planned, before the reader's conditions were compared with any file. `RowPolicyTest.scanEstimateDoesNotDependOnTheFilesThatMatch` bisects the limit
to get the exact estimate. The earlier test tried three limits, none of which was between the two estimates.
