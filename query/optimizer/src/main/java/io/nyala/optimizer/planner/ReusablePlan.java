package io.nyala.optimizer.planner;

import io.nyala.optimizer.PlanChecks;
import io.nyala.optimizer.template.PlanTemplate;
import java.util.List;

/**
 * A PlanTemplate with parameter slots, which gives the right rows for any values and any files. Immutable.
 *
 * @param scanSizes by scan id, the sizes for which the template was planned
 * @param endColumnId a bound above the column ids of template
 * @param aggregatesRows whether the query has an aggregate, and reads no rollup
 */
public record ReusablePlan(
        PlanTemplate template, PlanChecks checks, List<ScanSize> scanSizes, int endColumnId, boolean aggregatesRows) {
    /** All that the optimizer learns from the files and the literals of one scan, other than the ranges of its columns. */
    public record ScanSize(int fileCount, long fileRowCount, double outputRowCount, int rowConjunctCount) {
        private static final double MAX_RATIO = 1.5;

        /** No plan depends on a difference of this many rows. */
        private static final double NEGLIGIBLE_ROW_COUNT = 100;

        /** Whether a plan for this size suits other. */
        boolean isSimilar(ScanSize other) {
            return rowConjunctCount == other.rowConjunctCount
                    && isSimilar(fileCount, other.fileCount, 0)
                    && isSimilar((double) fileRowCount, (double) other.fileRowCount, NEGLIGIBLE_ROW_COUNT)
                    && isSimilar(outputRowCount, other.outputRowCount, NEGLIGIBLE_ROW_COUNT);
        }

        private static boolean isSimilar(double left, double right, double negligibleDifference) {
            return Math.max(left, right) <= MAX_RATIO * Math.min(left, right) + negligibleDifference;
        }
    }
}
