package io.nyala.optimizer.estimate;

import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.optimizer.partition.ScanRanges.FileRange;
import io.nyala.plan.routing.KeyRange;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the bounds of two scans predict for sending each row of one to the files of the other that may hold its key.
 *
 * @param filesPerRow the mean number of receiving files of a sent row
 * @param filePairCount the pairs of a sending and a receiving file whose ranges intersect
 * @param streamCount like filePairCount, after relays have merged the streams of small sending files
 * @param maxFileLoad the largest fraction of the sent rows that one file receives
 */
public record RouteEstimate(double filesPerRow, double filePairCount, double streamCount, double maxFileLoad) {
    /** A file with less than this share of the largest file's rows is small. Those of updates are, and they overlap their whole partition. */
    private static final double SMALL_FILE_SHARE = 0.1;

    /** @param senders null if each of senderCount nodes may send any key */
    static RouteEstimate estimateRoute(ScanRanges receivers, @Nullable ScanRanges senders, int senderCount) {
        double meanOverlap = 0;
        for (FileRange file : receivers.getFiles()) {
            meanOverlap += receivers.getRowFraction(file)
                    * receivers.countOverlaps(file.range().getMidpoint());
        }
        int receivingFileCount = receivers.getFiles().size();
        double maxPairCount = (double) senderCount * receivingFileCount;
        if (senders == null) {
            return new RouteEstimate(meanOverlap, maxPairCount, maxPairCount, 1);
        }
        double filesPerRow = 0;
        double pairCount = 0;
        double streamCount = 0;
        double[] loads = new double[senders.getFiles().size()];
        for (FileRange file : senders.getFiles()) {
            int overlapCount = receivers.countOverlaps(file.range());
            // The bounds of an unclustered file do not show skew: all its rows may belong to one receiving file.
            boolean isClustered = 2 * overlapCount <= receivingFileCount;
            double copyCount = Math.min(
                    overlapCount,
                    Math.max(
                            1,
                            isClustered ? receivers.countOverlaps(file.range().getMidpoint()) : meanOverlap));
            filesPerRow += senders.getRowFraction(file) * copyCount;
            pairCount += overlapCount;
            boolean isSmall = senders.getRowFraction(file) < SMALL_FILE_SHARE * senders.getMaxRowFraction();
            streamCount += isSmall ? Math.sqrt(overlapCount) : overlapCount;
            loads[file.index()] =
                    senders.getRowFraction(file) * (isClustered ? copyCount / Math.max(1, overlapCount) : 1);
        }
        ToDoubleFunction<KeyRange> loadOfRange = senders.indexWeights(loads);
        double maxFileLoad = 0;
        for (FileRange file : receivers.getFiles()) {
            maxFileLoad = Math.max(maxFileLoad, loadOfRange.applyAsDouble(file.range()));
        }
        return new RouteEstimate(
                filesPerRow, Math.min(pairCount, maxPairCount), Math.min(streamCount, maxPairCount), maxFileLoad);
    }

    /** Returns how many of nodeCount nodes get a sent row, if the receiving files are assigned at random. */
    public double estimateCopyCount(int nodeCount) {
        return filesPerRow <= 1 ? filesPerRow : nodeCount * (1 - Math.pow(1 - 1.0 / nodeCount, filesPerRow));
    }
}
