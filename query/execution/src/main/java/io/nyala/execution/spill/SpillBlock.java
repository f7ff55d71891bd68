package io.nyala.execution.spill;

/** The location of batches that SpillSpace.writeBlock has written: for each, its length and its BatchCodec encoding. */
public final class SpillBlock {
    final SpillFile file;
    final long position;
    final int byteCount;
    final int checksum;

    SpillBlock(SpillFile file, long position, int byteCount, int checksum) {
        this.file = file;
        this.position = position;
        this.byteCount = byteCount;
        this.checksum = checksum;
    }

    public int getByteCount() {
        return byteCount;
    }
}
