package io.nyala.metadata;

import io.nyala.metadata.relation.TableMetadata;

/** The table id of a scan. Its upper 32 bits say how many versions before the statement's snapshot it reads. */
public final class ScanTableIds {
    private ScanTableIds() {}

    public static long createId(MetadataSnapshot snapshot, int tableId, long version) {
        // A distance of 0 would include the changes of the open transaction.
        return (long) Math.toIntExact(snapshot.getVersion() + 1 - version) << Integer.SIZE | tableId;
    }

    public static boolean isHistorical(long id) {
        return id >> Integer.SIZE > 0;
    }

    public static long getVersion(MetadataSnapshot snapshot, long id) {
        return isHistorical(id) ? snapshot.getVersion() + 1 - (id >> Integer.SIZE) : snapshot.getVersion();
    }

    public static TableMetadata getTable(MetadataSnapshot snapshot, long id) {
        return isHistorical(id)
                ? snapshot.getHistory().getTable((int) id, getVersion(snapshot, id))
                : snapshot.findTable((int) id).orElseThrow();
    }
}
