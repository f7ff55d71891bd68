package io.nyala.runtime.cache;

import com.google.protobuf.ByteString;
import java.util.Map;

/** The partial aggregates of a plan whose states the workers cache. Both maps are keyed by the id of the fact scan. */
public record CachedAggregates(Map<Integer, ByteString> keys, Map<Integer, FileAffinity> affinities) {
    public static final CachedAggregates NONE = new CachedAggregates(Map.of(), Map.of());
}
