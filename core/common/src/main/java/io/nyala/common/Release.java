package io.nyala.common;

/** Identifies this release. */
public final class Release {
    /** The version in pom.xml, without its suffix. */
    public static final String VERSION = "0.7.0";

    private Release() {}
}
