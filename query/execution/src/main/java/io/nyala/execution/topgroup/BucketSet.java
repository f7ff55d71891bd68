package io.nyala.execution.topgroup;

/** A set of the hash buckets of BucketBounds. Not thread-safe while buckets are added. */
final class BucketSet {
    /** 1 for each member. */
    private final byte[] flags = new byte[BucketBounds.BUCKET_COUNT];

    private boolean isEmpty = true;

    void addBucket(int bucket) {
        flags[bucket] = 1;
        isEmpty = false;
    }

    boolean isEmpty() {
        return isEmpty;
    }

    /** Writes the rows whose entries of keyHashes belong to these buckets to selectedRows, and returns their count. */
    int selectRows(long[] keyHashes, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            selectedRows[selectedCount] = row;
            selectedCount += flags[BucketBounds.getBucket(keyHashes[row])];
        }
        return selectedCount;
    }
}
