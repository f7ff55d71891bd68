package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.derived.DerivedStore;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A DerivedStore that several PartBuilders use. It deletes a set once none of them retains it. Thread-safe. */
final class SharedStore {
    private final DerivedStore store;
    private final int builderCount;
    private final Map<BuildLoop.PartBuilder, Set<ByteString>> digestsByBuilder = new HashMap<>();
    private final Set<BuildLoop.PartBuilder> reportedBuilders = new HashSet<>();
    private @Nullable Set<ByteString> retainedDigests;

    SharedStore(DerivedStore store, int builderCount) {
        this.store = store;
        this.builderCount = builderCount;
    }

    synchronized DerivedSet openSet(BuildLoop.PartBuilder builder, ByteString digest) throws IOException {
        digestsByBuilder.computeIfAbsent(builder, _ -> new HashSet<>()).add(digest);
        retainedDigests = null;
        return store.openSet(digest);
    }

    synchronized void retainSets(BuildLoop.PartBuilder builder, Collection<ByteString> digests) throws IOException {
        digestsByBuilder.put(builder, new HashSet<>(digests));
        reportedBuilders.add(builder);
        Set<ByteString> allDigests =
                digestsByBuilder.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        if (reportedBuilders.size() == builderCount && !allDigests.equals(retainedDigests)) {
            retainedDigests = allDigests;
            store.retainSets(allDigests);
        }
    }
}
