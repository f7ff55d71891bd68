package io.nyala.storage.transfer;

/** How the receiver of a copy request treats the files. In each mode it fetches those that it lacks. */
public enum CopyMode {
    /** The files are uncommitted, and are refused once their write is closed. */
    WRITE,
    /** The copy is throttled, and the checksum of an existing copy is verified. */
    REPAIR,
    /** As REPAIR, but an existing copy is not read: it counts if it has the right size, is not suspect and is no hard link. */
    CONFIRMATION
}
