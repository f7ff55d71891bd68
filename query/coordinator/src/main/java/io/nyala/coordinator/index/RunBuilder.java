package io.nyala.coordinator.index;

import com.google.protobuf.ByteString;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.storage.derived.DerivedSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Collects the postings of several sources into one run of a shard. */
final class RunBuilder {
    private final IndexShardId shard;
    private final List<IndexSource> sources = new ArrayList<>();
    private final LongArrayList postings = new LongArrayList();

    RunBuilder(IndexShardId shard) {
        this.shard = shard;
    }

    /** An empty run has room for anything. */
    boolean hasRoom(int addedSourceCount, long maxPostingCount) {
        return sources.isEmpty()
                || (sources.size() + addedSourceCount <= Postings.MAX_ORDINAL_COUNT
                        && postings.size() <= maxPostingCount);
    }

    /** @param addedSources those that the ordinals of addedPostings refer to */
    void addPostings(LongArrayList addedPostings, List<IndexSource> addedSources, Predicate<IndexSource> isRetained) {
        int[] ordinals = new int[addedSources.size()];
        Arrays.fill(ordinals, -1);
        for (int index = 0; index < ordinals.length; index++) {
            if (isRetained.test(addedSources.get(index))) {
                ordinals[index] = sources.size();
                sources.add(addedSources.get(index));
            }
        }
        long hashMask = IndexCluster.getMaxHash(shard);
        for (int index = 0; index < addedPostings.size(); index++) {
            long posting = addedPostings.getLong(index);
            int ordinal = ordinals[Postings.getOrdinal(posting)];
            if (ordinal >= 0) {
                postings.add(Postings.createPosting(
                        Postings.getHash(posting) & hashMask, ordinal, Postings.getBlock(posting)));
            }
        }
    }

    /** Returns the key of the new entry of set, or nothing if there is no source. */
    Optional<ByteString> writeRun(DerivedSet set) throws IOException {
        if (sources.isEmpty()) {
            return Optional.empty();
        }
        ByteString runKey = IndexSource.encodeSources(sources);
        EntryBuilder.Content content = Postings.encodePostings(postings, IndexCluster.getHashBits(shard));
        set.addEntry(runKey, content.rowCount(), content.bytes());
        set.flushEntries();
        return Optional.of(runKey);
    }
}
