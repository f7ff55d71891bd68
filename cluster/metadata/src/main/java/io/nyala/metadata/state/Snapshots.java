package io.nyala.metadata.state;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.FeatureLevel;

/** Creates snapshots that no catalog has published. */
public final class Snapshots {
    private Snapshots() {}

    /** Returns version 0 with only the schema "public" and the superuser "admin". */
    public static MetadataSnapshot createEmpty() {
        return createEmpty(FeatureLevel.SUPPORTED);
    }

    public static MetadataSnapshot createEmpty(int featureLevel) {
        return MetadataState.INITIAL.withUncommitted(MetadataState.createBootstrapChanges("admin", null, featureLevel));
    }
}
