package io.nyala.coordinator.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.derived.DerivedStore;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunMergeTest {
    private static final int HASH_BITS = Postings.HASH_BITS;

    private final Random random = new Random(1);
    private final List<Posting> postings = new ArrayList<>();

    private DerivedSet set;

    private record Posting(long hash, IndexSource source, int block) {}

    @BeforeEach
    void openSet(@TempDir Path directory) throws IOException {
        DiskSet disks = DiskSet.openDisks("worker", List.of(directory), 0);
        set = new DerivedStore(disks).openSet(ByteString.copyFromUtf8("shard"));
    }

    @Test
    void keepsThePostingsOfLiveSourcesAcrossSegmentsAndRestarts() throws IOException {
        // More sources than the ordinal of one segment can tell apart.
        List<Run> runs = List.of(writeRun(0, 12_000, 2), writeRun(11_000, 23_000, 1), writeRun(30_000, 30_010, 500));
        SourceSet live =
                new SourceSet(postings.stream().map(Posting::source).filter(source -> source.contentId() % 7 != 0));
        postings.removeIf(posting -> live.findOrdinal(posting.source) < 0);
        Run merged = mergeRuns(runs, live, 1 << 20);
        assertThat(merged.getSegmentCount()).isEqualTo(2);
        Run divided = mergeRuns(List.of(merged), live, 3000);
        assertThat(divided.getSegmentCount()).isEqualTo(16);
        set.retainEntries(divided.streamEntryKeys().collect(Collectors.toSet()));

        List<Run> loaded = Run.loadRuns(set, HASH_BITS);
        assertThat(loaded).hasSize(1);
        assertThat(readPostings(loaded.getFirst(), 0, (1L << HASH_BITS) - 1)).isEqualTo(new HashSet<>(postings));
        for (Posting posting : postings.subList(0, 200)) {
            assertThat(readPostings(loaded.getFirst(), posting.hash, posting.hash))
                    .containsExactly(posting);
        }
        set.retainEntries(divided.streamEntryKeys().limit(16).collect(Collectors.toSet()));
        assertThat(Run.loadRuns(set, HASH_BITS)).isEmpty();
        assertThat(new RunMerge(runs, List.of(live), 3000).writeNextSegment()).isFalse();
    }

    @Test
    void failsIfOneKeyOverfillsASegment() throws IOException {
        Run run = Run.createRun(set, new SourceSet(Stream.of(new IndexSource(1, 1, 0))), HASH_BITS, 1000, 1000);
        Postings frequent = new Postings(HASH_BITS, 0);
        IntStream.range(0, 1000).forEach(block -> frequent.addPosting(5, 0, block));
        run.writeSegment(0, frequent);
        assertThat(new RunMerge(List.of(run), List.of(run.sources()), 100).writeNextSegment())
                .isFalse();
    }

    @Test
    void mergesOnlyRunsOfSimilarSize() throws IOException {
        List<Run> runs = List.of(writeRun(0, 1, 10), writeRun(1, 2, 500), writeRun(2, 3, 7000), writeRun(3, 4, 20_000));
        assertThat(RunMerge.chooseInputs(runs.reversed())).isEqualTo(runs.subList(0, 3));
        assertThat(RunMerge.chooseInputs(runs.subList(1, 4))).isEmpty();
    }

    private Run writeRun(int firstId, int endId, int postingsPerSource) throws IOException {
        SourceSet sources = new SourceSet(
                IntStream.range(firstId, endId).mapToObj(id -> new IndexSource(id / 2, -(id / 2), id % 2)));
        Run run = Run.createRun(set, sources, HASH_BITS, 1, 1);
        Postings segment = new Postings(HASH_BITS, 0);
        for (int index = 0; index < sources.getCount() * postingsPerSource; index++) {
            int ordinal = index % sources.getCount();
            postings.add(new Posting(
                    random.nextLong(1L << HASH_BITS), sources.asList().get(ordinal), random.nextInt(1024)));
            segment.addPosting(postings.getLast().hash, ordinal, postings.getLast().block);
        }
        run.writeSegment(0, segment);
        return run;
    }

    private static Run mergeRuns(List<Run> runs, SourceSet live, int maxSegmentPostingCount) throws IOException {
        RunMerge merge = new RunMerge(runs, List.of(live), maxSegmentPostingCount);
        while (!merge.isFinished()) {
            assertThat(merge.writeNextSegment()).isTrue();
        }
        return merge.output;
    }

    private static Set<Posting> readPostings(Run run, long firstHash, long lastHash) {
        Set<Posting> found = new HashSet<>();
        assertThat(run.readPostings(
                        firstHash,
                        lastHash,
                        ReadAccount.MAINTENANCE,
                        (hash, ordinal, block) -> found.add(
                                new Posting(hash, run.sources().asList().get(ordinal), block))))
                .isTrue();
        return found;
    }
}
