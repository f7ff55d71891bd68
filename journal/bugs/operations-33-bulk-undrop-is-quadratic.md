# operations-33: a transaction of many UNDROPs could not commit

**Found by** a model tester of upgrades and the operator's tools, also on 6b86ebf.

**Symptom.** After a schema of 12,000 tables was dropped, each `UNDROP TABLE` took 25 ms, and a commit of 1,500 failed with 40003.

**Cause.** The statement, the verification at commit and the change itself each passed over the whole undo log, and decoded every dropped table.

**Fix.** `DropIndex` holds the last drop of each table by id and by name. It follows the undo log, and is derived again when a state is loaded.

**Test.** `DropIndexTest` checks the index, and that a lookup decodes nothing. It measures no time. It fails if the lookup decodes the dropped tables again.

**Original script.** `bulk_undrop_stalls_cluster.py` passes: 3,000 `UNDROP`s committed in 0.5 s, at a load average of about 110.

**Cost.** A header per dropped table on the heap. No format changes.
