# The check of a primary key revealed hidden keys

A role with only `INSERT` inserted a key and rolled back. `system.queries` showed 5,352 scanned bytes for 777777777776, and 0 for 777777777778, since the largest key lay between them.
A duplicate-key error confirms only a guessed key, whereas this bisects one. Under a policy, error 53400 of `max_scanned_bytes` gave the same signal.

For a role that cannot read all keys, the scans of the key check and of `ON CONFLICT` are now behind a security barrier, and such a grant withholds the counters of `/metrics`.
`RowPolicyTest.keyCheckRevealsNoBoundOfHiddenKeys` failed before the fix.
