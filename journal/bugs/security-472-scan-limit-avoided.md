# A policy's reader could avoid the scan limit

Since [security-345](security-345-scan-limit-reveals-hidden-rows.md), any comparison such as `id > -1` exempted a scan from `max_scanned_bytes`.

| Option | Objection |
|---|---|
| Measure the visible rows | A condition that no row satisfies scans everything |
| The optimizer's selectivity | Each further `id > -2` lowers it to 35%, and an equality on an unsorted column skips nothing |
| Count the files before the reader's conditions | Refuses every lookup |
| Count the admitted values, times the share of files that overlap one file | Built first. A writer's own file is among them, so the overlap showed a hidden bound, which `keyCheckRevealsNoBoundOfHiddenKeys` caught |
| **Count the admitted values of a declared partition key, sort key or index** | Open ranges, `starts_with` and undeclared order count as whole scans, and skewed partitions as typical ones |

The sizes of files are not used where a restricted writer exists, since the length of an `IN` list would measure them ([security-385](security-385-table-size-reveals-hidden-text.md)).
`RowPolicyTest.scanLimitAdmitsOnlySelectiveConditions` failed before the fix.
