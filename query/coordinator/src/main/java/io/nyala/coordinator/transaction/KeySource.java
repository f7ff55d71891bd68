package io.nyala.coordinator.transaction;

/** What a statement knows about the primary keys of the files that it adds. */
public enum KeySource {
    /** It has removed each of them from another file. */
    MOVED,
    /** ON CONFLICT has found or removed each of them, so they can only repeat among themselves. */
    UPSERTED,
    UNKNOWN
}
