# catalog-34: a flipped bit in `cluster-id` disabled a node

**Found by** a model's review of the code.

**Symptom.** Seen only in a unit test. The node did not start. By the code, a flip to another hexadecimal digit instead made it a member of another cluster, and with a single catalog replica every restarted worker would halt.

**Cause.** The file had no checksum, and a malformed one stopped the start, although the metadata has the same id.

**Fix.** Version 2 ends with a CRC32C. A damaged file counts as missing, and is written again from the metadata. An intact file of version 1 stays as it is, so that the earlier release can still open the directory during an upgrade. It gets its checksum
afterwards, which is [catalog-44](catalog-44-flipped-format-version.md).

**Test.** `ClusterIdentityTest` flips a bit of every byte. It failed before the fix.

**Cost.** A new format version for new data directories.
