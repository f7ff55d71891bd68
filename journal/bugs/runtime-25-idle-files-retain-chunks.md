# runtime-25: one INSERT into many partitions filled the heap

**Found by** a model tester of the runtime fixes. `6b86ebf8` has it too.

**Symptom.** An `INSERT` of 1 KB rows into 100 partitions failed with "Java heap space" on a heap of 400 MB. Into 400 partitions on 1 GiB, it ended the worker.

**Cause.** The stream of `Files.newOutputStream` keeps a reference to the last array that it wrote. Each of a write's up to 512 idle files so held one
column chunk, which was not charged. The other uses of that stream hold one file per task.

**Fix.** `BatchFileWriter` writes through `ChannelOutput`, which keeps no array.

**Test.** `PartitionedWriteMemoryTest`, which failed with "Java heap space" before the fix.

**Original script.** It exits with 0 for both sizes.

**Cost.** None measured.
