package io.nyala.metadata.format;

/**
 * The version of the metadata semantics. A cluster's level rises only when every node supports the new one, so code that
 * stores a field or decides a commit differently from an earlier release must check MetadataSnapshot.hasFeature.
 */
public final class FeatureLevel {
    /** The semantics of catalog log entries with format version 1. */
    public static final int INITIAL = 1;

    /** The level of metadata that records none. */
    public static final int UNRECORDED = 2;

    /** The lowest level at which this release accepts clients and takes commits, and that it requires of its peers. */
    public static final int MINIMUM = 7;

    /** The highest level that this release can apply, and that of a new cluster. */
    public static final int SUPPORTED = 8;

    /** Ends each message about a peer that does not support MINIMUM. */
    public static final String FULL_STOP_HINT = "a rolling upgrade from below feature level " + MINIMUM
            + " is not possible: stop all nodes, upgrade them, and start them again";

    private FeatureLevel() {}
}
