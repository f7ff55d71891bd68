package io.nyala.coordinator.transaction;

import io.nyala.runtime.proto.AuditRecord;

/**
 * An audit record of an open transaction. Its statement may still add object names to it.
 *
 * @param earlierBytes the heap bytes of the transaction's earlier records
 */
record AuditEntry(AuditRecord.Builder record, long earlierBytes) {
    private static final int OVERHEAD_BYTES = 400;
    private static final int BYTES_PER_NAME = 48;

    /** Returns the heap bytes of this record and the earlier ones. A character takes up to two bytes. */
    long estimateTotalBytes() {
        return earlierBytes
                + OVERHEAD_BYTES
                + 2L * record.getText().length()
                + record.getObjectNamesList().stream()
                        .mapToLong(name -> BYTES_PER_NAME + 2L * name.length())
                        .sum();
    }
}
