# The scan limit revealed hidden values

Under `max_scanned_bytes = '100 kB'`, a policy's reader got no row for `weight > 7000`, and error 53400 for `weight > 6999`. Only a hidden row had 7000, so a bisection read it. The limit counted the files that were
left after the reader's conditions. Withholding the byte count from the message was not enough, since the outcome is the signal.

Counting the files before those conditions would refuse every lookup in a large table. The limit therefore ignores the measured bytes of a statement with a barrier, and the scans that its conditions have narrowed.
It still refuses an unfiltered scan, but such a reader can avoid it with any comparison. `RowPolicyTest.scanLimitDoesNotDependOnHiddenRows` failed before the fix.
