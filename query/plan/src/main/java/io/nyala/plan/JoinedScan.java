package io.nyala.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The second table of a rollup, which is the right input of an inner join.
 *
 * @param keys the bounds of the first one decide which files of the two tables form pairs
 */
public record JoinedScan(PlanNode.TableScan scan, List<JoinKey> keys) {
    /** The files of scan with which one file of the first table may form pairs. Each pair has an entry of its own. */
    public static final int MAX_PARTNER_COUNT = 16;

    public static final String PARTNER_LIMIT_MESSAGE = "the range of the join key in a file overlaps more than "
            + MAX_PARTNER_COUNT + " files of the second table";

    /** Returns the second table of the rollup that scan reads, if there is one. */
    public static @Nullable JoinedScan findInScan(PlanNode.TableScan scan) {
        return scan.rollup() == null ? null : scan.rollup().joined();
    }
}
