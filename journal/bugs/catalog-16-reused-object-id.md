# catalog-16: an object id was issued twice

**Found by** a model tester who followed the leads of earlier reports.

**Symptom.** While the witnesses were down, a session created a temporary table. The catalog returned with an old disk, and gave the same id to
a permanent table. The session's acknowledged `INSERT` into that table went into its temporary one.

**Cause.** The allocation of ids was answered as soon as it was in the log. A recovery keeps only what precedes an acknowledged commit, and a
temporary table uses its id without any commit.

**Fix.** The leader answers an allocation only when an acknowledged commit follows it, and appends an empty one if necessary. Write ids and
aborts already use this mechanism, `DurablePrefix`.

**Test.** The scenario `ALLOCATION_OF_OBJECT_IDS_IS_LOST` of `RecoverySimulationTest`. With the earlier behavior
(`OBJECT_ID_WAITS_FOR_DURABLE_ALLOCATION` disabled) it gets one id twice.

**Original script.** `reused_object_id_redirects_writes_to_temporary_table.py` exits with 0: the temporary table is refused.

**Cost.** One empty commit per 64 ids and worker. A worker that has no unused id cannot create a temporary table while a majority of the witnesses is lost.
