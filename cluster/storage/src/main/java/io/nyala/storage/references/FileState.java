package io.nyala.storage.references;

/** Why the workers keep a file. */
public enum FileState {
    /** A table has the file. */
    LIVE,
    /** Only an earlier version or a dropped table has the file. */
    RETIRED,
    /** The file belongs to an open write, and only its coordinator knows the holders. */
    UNCOMMITTED
}
