package io.nyala.common;

/** Every limit that is a share of the Java heap. WorkerMemory divides QUERY_POOL further, and docs/memory.md describes both. */
public enum HeapBudget {
    /** The default of the setting query-memory. */
    QUERY_POOL(2),
    /** The values that one evaluation builds where no query's memory covers them. */
    UNMONITORED_EVALUATION(4),
    /** The row group of a compaction or an export, which no query's memory covers. */
    UNMONITORED_ROW_GROUP(10),
    /** Other workers' small files that are open in memory. */
    REMOTE_FILES(16, 0, 1 << 30),
    /** Metadata blobs that no pack holds yet. */
    UNSPILLED_BLOBS(16, 0, 64 << 20),
    FOOTER_CACHE(24),
    DELETION_VECTOR_CACHE(32),
    IMPORT_CHECKSUM_CACHE(32),
    EXTERNAL_FOOTER_CACHE(48),
    /** The index of the cached ranges of external files. */
    EXTERNAL_CACHE_INDEX(48),
    /** The keys of the equality deletes that one refresh of an Iceberg table applies at a time. */
    EXTERNAL_REFRESH(8),
    /** The files that one refresh adds. */
    EXTERNAL_ADDED_FILES(3),
    /** The footers of external, imported and uploaded files while they are parsed. */
    FOOTER_PARSING(8),
    /** The footers, readers and writers of the writes, imports and merges of tables with thousands of leaves. */
    WIDE_LOADS(8),
    /** The footers that one scan has loaded for the files that it reads ahead. */
    SCAN_FOOTERS(64),
    /** The records of a system log that are not yet on disk, and as much for those that one commit loads. */
    SYSTEM_LOG(32, 0, 128 << 20),
    /** One row of COPY, which is in the heap several times while it is decoded. */
    COPY_ROW(32, 64 << 20, 512 << 20),
    /**
     * The encoded commits that a catalog leader has accepted and not applied. A decoded file list takes about 15 times its
     * encoded size, and an entry that exhausts the heap would do so at every replay.
     */
    PENDING_COMMITS(32),
    /** The files of one rollup that is built on demand. */
    REQUESTED_ROLLUP_FILES(200),
    PREPARED_PLAN_CACHE(200),
    PLAN_TEMPLATE_CACHE(200),
    /** The result rows that have been encoded ahead for all clients. */
    ENCODED_RESULTS(128),
    /** One stored batch of a result, which a session holds decoded, and in part encoded, while its client reads. */
    RESULT_SLICE(8192, 32 << 10, 1 << 20),
    /** The batches in flight of a coordinator's short queries, and as much for its large ones. */
    RUNNING_QUERIES(2),
    /** The identities of the files of indexed tables. */
    INDEX_MANIFEST_CACHE(50),
    /** The identities of the files in one shard of an index. */
    INDEX_SHARD(32),

    /** The postings that are sorted at once for a shard of an index. */
    INDEX_RUN(64, 0, 32 << 20);

    private final long limitBytes;

    HeapBudget(int heapDivisor) {
        this(heapDivisor, 0, Long.MAX_VALUE);
    }

    HeapBudget(int heapDivisor, long minBytes, long maxBytes) {
        limitBytes = Math.clamp(getHeapBytes() / heapDivisor, minBytes, maxBytes);
    }

    public static long getHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    public long getLimitBytes() {
        return limitBytes;
    }
}
