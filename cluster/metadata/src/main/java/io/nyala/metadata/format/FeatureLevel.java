package io.nyala.metadata.format;

/**
 * The version of the metadata semantics. A cluster's level rises only when every node supports the new one, so code that
 * stores a field or decides a commit differently from an earlier release must check MetadataSnapshot.hasFeature.
 */
public final class FeatureLevel {
    /** The semantics of catalog log entries with format version 1. */
    public static final int INITIAL = 1;

    /** Adds extensions, file attributes, exact conflict detection and the content digests of load labels. */
    public static final int EXTENSIBLE_FORMATS = 2;

    /** Adds the verification of definitions at commit, and the other changes that docs/formats.md lists for this level. */
    public static final int VERIFIED_COMMITS = 3;

    /** Adds load labels that are never forgotten, and the other changes that docs/formats.md lists for this level. */
    public static final int PERMANENT_LABELS = 4;

    /** The level of a new cluster, and of one that a release without feature levels has written. */
    public static final int MINIMUM = EXTENSIBLE_FORMATS;

    /** The highest level that this release can apply. */
    public static final int SUPPORTED = 6;

    private FeatureLevel() {}
}
