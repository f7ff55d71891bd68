# A table's size confirmed guesses of hidden text

A policy's reader updated their own row, which rewrote its file, and read `pg_table_size`. Text that repeats a part of a hidden value compresses better: of 30 guesses at the next character of a hidden password, the right one
gave the smallest file. The naive search went wrong at the second character, but a guess of a whole value is confirmed reliably.

Rounding does not help, since the writer can pad the file to a boundary. A rule about the viewer's own write privileges does not either, since `SET ROLE` drops them. A table that any role may write without reading therefore
has a nominal size, from its row count, for those who cannot read it all. `RowPolicyTest.tableSizeDoesNotDependOnHiddenValues` failed before the fix.

The disks' free space carries the same signal, in blocks: see [security-471](security-471-free-space-reveals-hidden-text.md).
