package io.nyala.coordinator.index;

import io.nyala.execution.index.IndexSource;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.Stream;

/** An immutable sorted set of IndexSources, in 20 bytes each. The index of a source is its ordinal. */
final class SourceSet {
    static final Comparator<IndexSource> ORDER = Comparator.comparingLong(IndexSource::contentId)
            .thenComparingLong(IndexSource::fingerprint)
            .thenComparingInt(IndexSource::partIndex);

    private final long[] contentIds;
    private final long[] fingerprints;
    private final int[] partIndexes;

    /** Creates each element on access. */
    private final class SourceView extends AbstractList<IndexSource> implements RandomAccess {
        @Override
        public IndexSource get(int ordinal) {
            return new IndexSource(contentIds[ordinal], fingerprints[ordinal], partIndexes[ordinal]);
        }

        @Override
        public int size() {
            return contentIds.length;
        }
    }

    SourceSet(Stream<IndexSource> sources) {
        List<IndexSource> sorted = sources.distinct().sorted(ORDER).toList();
        contentIds = sorted.stream().mapToLong(IndexSource::contentId).toArray();
        fingerprints = sorted.stream().mapToLong(IndexSource::fingerprint).toArray();
        partIndexes = sorted.stream().mapToInt(IndexSource::partIndex).toArray();
    }

    int getCount() {
        return contentIds.length;
    }

    List<IndexSource> asList() {
        return new SourceView();
    }

    /** Returns a negative number if the set lacks source. */
    int findOrdinal(IndexSource source) {
        return overlapsIds(source.contentId(), source.contentId())
                ? Collections.binarySearch(asList(), source, ORDER)
                : -1;
    }

    /** Returns the ordinals of the sources that one of others has too. */
    BitSet findCommonOrdinals(Collection<SourceSet> others) {
        BitSet ordinals = new BitSet();
        for (SourceSet other : others) {
            if (getCount() > 0 && other.overlapsIds(contentIds[0], contentIds[getCount() - 1])) {
                for (IndexSource source : (getCount() < other.getCount() ? this : other).asList()) {
                    int ordinal = findOrdinal(source);
                    if (ordinal >= 0 && other.findOrdinal(source) >= 0) {
                        ordinals.set(ordinal);
                    }
                }
            }
        }
        return ordinals;
    }

    private boolean overlapsIds(long minContentId, long maxContentId) {
        return getCount() > 0 && contentIds[0] <= maxContentId && minContentId <= contentIds[getCount() - 1];
    }
}
