# operations-713: a role's setting locked it out of older workers, and a lost vector file listed no partition

**Found by** a model tester of the operator's tools.

**Symptom.** During an upgrade from 0.4, `ALTER ROLE ... SET deletion_vectors` succeeded, and the role could not log in on the workers of 0.4. Separately, a lost file of deletion vectors had a NULL partition, so the documented remedy could not be followed.

**Cause.** A role's settings were checked only against the coordinator's own release. One vector file can serve several partitions.

**Fix.** The settings that 0.4 lacks need their feature. `system.files` lists the first partition that needs a vector file, and the next one after that has been dropped.

**Test.** `RoleSettingsTest`, and `LostFileTest.lostVectorFileListsEachPartitionThatNeedsIt`.

**Cost.** None.
