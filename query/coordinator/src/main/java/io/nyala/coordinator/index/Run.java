package io.nyala.coordinator.index;

import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The postings of some sources in one shard. It is stored as one DerivedEntry for each segment, which is a range of hashes, and
 * a last one that lists the sources. Its reads block.
 *
 * @param hashBits those of the shard
 * @param segmentBits the binary logarithm of the number of segments
 */
record Run(DerivedSet set, ByteString id, SourceSet sources, int hashBits, int segmentBits) {
    static final long FORMAT_VERSION = 2;

    /** Bounds the entry that lists the sources. */
    static final int MAX_SOURCE_COUNT = 1 << 18;

    private static final int ID_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Returns an unwritten run whose segments are expected to have at most maxSegmentPostingCount postings. */
    static Run createRun(
            DerivedSet set, SourceSet sources, int hashBits, long postingCount, int maxSegmentPostingCount) {
        byte[] id = new byte[ID_BYTES];
        RANDOM.nextBytes(id);
        int segmentBits = Math.max(
                countBits(Math.ceilDiv(postingCount, maxSegmentPostingCount)),
                hashBits + countBits(sources.getCount()) - Postings.HASH_AND_ORDINAL_BITS);
        return new Run(set, ByteString.copyFrom(id), sources, hashBits, segmentBits);
    }

    /** Returns the complete runs of set. */
    static List<Run> loadRuns(DerivedSet set, int hashBits) {
        List<Run> runs = new ArrayList<>();
        for (ByteString key : set.listSourceKeys()) {
            DerivedEntry entry = key.size() == ID_BYTES ? set.findEntry(key) : null;
            if (entry != null) {
                Futures.awaitResult(set.readEntry(entry, ReadAccount.MAINTENANCE))
                        .map(BinaryReader::new)
                        .map(reader -> new Run(
                                set,
                                key,
                                new SourceSet(IndexSource.decodeSources(reader.readBytes()).stream()),
                                hashBits,
                                reader.readInt()))
                        .filter(Run::isComplete)
                        .ifPresent(runs::add);
            }
        }
        return runs;
    }

    int getSegmentCount() {
        return 1 << segmentBits;
    }

    int getSegmentHashBits() {
        return hashBits - segmentBits;
    }

    Stream<ByteString> streamEntryKeys() {
        return Stream.concat(
                Stream.of(id), IntStream.range(0, getSegmentCount()).mapToObj(this::getSegmentKey));
    }

    boolean isComplete() {
        return streamEntryKeys().allMatch(key -> set.findEntry(key) != null);
    }

    long countPostings() {
        return streamEntryKeys()
                .flatMap(key -> Stream.ofNullable(set.findEntry(key)))
                .mapToLong(DerivedEntry::rowCount)
                .sum();
    }

    /** The last segment completes the run. postings has getSegmentHashBits. */
    void writeSegment(int segment, Postings postings) throws IOException {
        EntryBuilder.Content content = postings.encodeEntry();
        set.addEntry(getSegmentKey(segment), content.rowCount(), content.bytes());
        if (segment == getSegmentCount() - 1) {
            set.addEntry(
                    id,
                    0,
                    new BinaryWriter()
                            .writeFields(IndexSource.encodeSources(sources.asList()), segmentBits)
                            .toBytes());
        }
        set.flushEntries();
    }

    /** Like Postings.readPostings. Returns false if the run has been lost or merged. */
    boolean readPostings(long firstHash, long lastHash, ReadAccount account, Postings.Receiver receiver) {
        int bits = getSegmentHashBits();
        for (int segment = (int) (firstHash >> bits); segment <= (int) (lastHash >> bits); segment++) {
            DerivedEntry entry = set.findEntry(getSegmentKey(segment));
            long offset = (long) segment << bits;
            if (entry == null
                    || !Postings.readPostings(
                            set,
                            entry,
                            bits,
                            Math.max(0, firstHash - offset),
                            Math.min((1L << bits) - 1, lastHash - offset),
                            account,
                            (hash, ordinal, block) -> receiver.addPosting(offset + hash, ordinal, block))) {
                return false;
            }
        }
        return true;
    }

    private ByteString getSegmentKey(int segment) {
        return id.concat(new BinaryWriter().writeFields(segment).toBytes());
    }

    private static int countBits(long valueCount) {
        return Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, valueCount - 1));
    }
}
