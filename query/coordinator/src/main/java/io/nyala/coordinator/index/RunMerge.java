package io.nyala.coordinator.index;

import io.nyala.execution.index.Postings;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Merges runs one segment at a time, and omits the sources that the table lacked at the start. Confined to one thread. */
final class RunMerge {
    private static final int MAX_INPUT_COUNT = 64;

    /** A smaller run counts as this large, since it costs a lookup as much and is rewritten at once. */
    private static final long MIN_POSTING_COUNT = 4096;

    /** A frequent key can make a segment this many times larger than intended before the merge fails. */
    private static final int MAX_SEGMENT_GROWTH = 2;

    final List<Run> inputs;
    final Run output;
    private final int maxSegmentPostingCount;
    private final long postingCount;

    /** For each input, the new ordinal of each source, or a negative number. */
    private final List<int[]> ordinalMappings = new ArrayList<>();

    private int nextSegment;

    RunMerge(List<Run> inputs, Collection<SourceSet> liveSources, int maxSegmentPostingCount) {
        this.inputs = inputs;
        this.maxSegmentPostingCount = maxSegmentPostingCount;
        SourceSet sources = new SourceSet(inputs.stream()
                .map(Run::sources)
                .flatMap(set -> set.findCommonOrdinals(liveSources).stream().mapToObj(set.asList()::get)));
        inputs.forEach(run -> ordinalMappings.add(
                run.sources().asList().stream().mapToInt(sources::findOrdinal).toArray()));
        postingCount = inputs.stream().mapToLong(Run::countPostings).sum();
        output = Run.createRun(
                inputs.getFirst().set(), sources, inputs.getFirst().hashBits(), postingCount, maxSegmentPostingCount);
    }

    /** Returns the runs to merge, or none. In the end each run is larger than all smaller ones together, so their number is logarithmic. */
    static List<Run> chooseInputs(List<Run> runs) {
        List<Run> sorted = runs.stream()
                .filter(run -> run.sources().getCount() <= Run.MAX_SOURCE_COUNT / 2)
                .sorted(Comparator.comparingLong(Run::countPostings))
                .limit(MAX_INPUT_COUNT)
                .toList();
        int inputCount = 0;
        long smallerPostingCount = 0;
        long sourceCount = 0;
        for (int index = 0; index < sorted.size(); index++) {
            long postingCount = Math.max(MIN_POSTING_COUNT, sorted.get(index).countPostings());
            sourceCount += sorted.get(index).sources().getCount();
            inputCount =
                    postingCount <= smallerPostingCount && sourceCount <= Run.MAX_SOURCE_COUNT ? index + 1 : inputCount;
            smallerPostingCount += postingCount;
        }
        return sorted.subList(0, inputCount);
    }

    boolean isFinished() {
        return nextSegment == output.getSegmentCount();
    }

    /** Returns false if an input cannot be read, or the segment is too large. */
    boolean writeNextSegment() throws IOException {
        int bits = output.getSegmentHashBits();
        int maxCount = MAX_SEGMENT_GROWTH * maxSegmentPostingCount;
        Postings postings = new Postings(bits, (int) (1.05 * (double) postingCount / output.getSegmentCount()));
        for (int index = 0; index < inputs.size(); index++) {
            int[] ordinals = ordinalMappings.get(index);
            boolean isRead = inputs.get(index)
                    .readPostings(
                            (long) nextSegment << bits,
                            ((nextSegment + 1L) << bits) - 1,
                            ReadAccount.MAINTENANCE,
                            (hash, ordinal, block) -> {
                                if (ordinals[ordinal] >= 0 && postings.getCount() < maxCount) {
                                    postings.addPosting(hash, ordinals[ordinal], block);
                                }
                            });
            if (!isRead || postings.getCount() == maxCount) {
                return false;
            }
        }
        output.writeSegment(nextSegment, postings);
        nextSegment++;
        return true;
    }
}
