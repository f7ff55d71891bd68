# rollup-1026: `CREATE INDEX` waited 60 s for a worker with a blocked disk

**Found by** a model reader of the fixes of 0.6. It was reproduced only by its test.

**Symptom.** The statement returned only at the timeout of its wait for the workers' metadata.

**Cause.** That worker answered, but could not apply the commit.

**Fix.** A worker whose write of metadata has not returned for 5 s refuses the request for its status, and so counts as one that does not answer.

**Test.** `MetadataDiskTest.errorNamesABlockedDisk`, whose new assertion failed before the fix. It also failed with a first version, in which `GuardedMetadataService` did not forward the new method.

**Cost.** `system.indexes` and `system.rollups` omit such a worker.
