package io.nyala.rpc.protocol;

import java.util.OptionalInt;

/**
 * The versions of the protocol between nodes that a release speaks. A new optional field needs no new version. For any
 * other change, raise maxVersion and send the new form only where Connection.getProtocolVersion allows it. Raise
 * minVersion only in a later release, so that a cluster can be upgraded one node at a time.
 */
public record ProtocolRange(int minVersion, int maxVersion) {
    public static final ProtocolRange SUPPORTED = new ProtocolRange(3, 3);

    /** Returns the highest version of both ranges, or empty if they are disjoint. */
    public OptionalInt findCommonVersion(ProtocolRange other) {
        int version = Math.min(maxVersion, other.maxVersion);
        return version >= Math.max(minVersion, other.minVersion) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return minVersion == maxVersion ? "version " + minVersion : "versions " + minVersion + " to " + maxVersion;
    }
}
