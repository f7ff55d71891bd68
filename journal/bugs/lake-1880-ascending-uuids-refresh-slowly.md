# lake-1880: the refresh of an upsert stream with ascending UUIDs took quadratic time

**Found by** a model tester of the fix of lake-1720, which had caused it. No release has it.

**Symptom.** An Iceberg table had 300 commits, each with 5,000 new keys of UUID version 7 and one equality delete. Its first refresh took over 100 s instead of 0.2 s.

**Cause.** That fix trusted no bounds of a UUID, so each delete applied to each older file.

**Fix.** The high 64 bits are compared if both bounds have one sign, since the signed and the unsigned order then agree.
The finder proposed that for all files. It is limited to those of one row group: the unsigned bounds `[1..., 9...]` and `[2..., 3...]`, merged as signed, give `[1..., 3...]`. Tables with a name mapping are left out too.

**Test.** `IcebergUuidDeleteTest`, whose two cases that skip a file failed before.

**Cost.** Files of several row groups, and random UUIDs, are still all read.
