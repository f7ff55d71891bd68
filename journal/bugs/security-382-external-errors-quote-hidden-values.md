# Errors of external files quoted hidden values

A policy's reader got the nanoseconds of a hidden row's timestamp in an error. Each error about an external file also has its URL, and so its partition values, which a policy or a column grant may hide.
Barriers assumed that a scan cannot fail on a value, and that storage errors quote none. An error that names a URL now loses its message unless the role can read all of each external table in the plan.
`ParquetTreeTest.errorOfAFileQuotesNoHiddenValue` failed before the fix.

Whether a query needs an unreadable file still depends on that file's bounds, as for a lost file of the cluster. Closing that would forbid all pruning below a barrier.
