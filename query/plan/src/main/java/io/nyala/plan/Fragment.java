package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.routing.BoundsRouting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a plan that runs on one or more nodes and sends its rows to one consuming fragment, or keeps them.
 * It must give the right result for any node count of at least 1 that its placement allows.
 *
 * @param hashColumns the output columns that choose the receiving node, if output is HASH or BOUNDS
 * @param estimatedInputBytes the bytes that the fragment receives from other fragments, over all its nodes
 * @param hashGroup HASH fragments with equal values run on the same list of nodes
 * @param routing set on the coordinator if output is BOUNDS. Workers get their part of it with their files
 * @param frequentKeys the exceptions to a HASH output, if there are any
 */
public record Fragment(
        int id,
        PlanNode root,
        Placement placement,
        Output output,
        List<Column> hashColumns,
        long estimatedInputBytes,
        int hashGroup,
        @Nullable BoundsRouting routing,
        @Nullable FrequentKeys frequentKeys) {
    public Fragment(
            int id,
            PlanNode root,
            Placement placement,
            Output output,
            List<Column> hashColumns,
            long estimatedInputBytes,
            int hashGroup) {
        this(id, root, placement, output, hashColumns, estimatedInputBytes, hashGroup, null, null);
    }

    public enum Placement {
        /** On the coordinator only. */
        COORDINATOR,
        /** On the nodes that are assigned files of its non-replicated scans. It receives no HASH output. */
        SOURCE,
        /** On a number of nodes that follows estimatedInputBytes. All its scans are replicated. */
        HASH,
        /** On the nodes of the SOURCE fragment hashGroup, whose LOCAL output it reads. All its scans are replicated. */
        COLOCATED
    }

    public enum Output {
        /** To the client. */
        RESULT,
        /** Every row to every node of the consumer, which is a gather if the consumer has one node. */
        BROADCAST,
        /** Each row to one node of the consumer. */
        HASH,
        /** Kept in the node's memory for SharedScans, whose fragments run on the same nodes. */
        LOCAL,
        /** Each row to the nodes of the consumer that scan a file whose bounds contain its key. */
        BOUNDS
    }

    public Fragment withRouting(@Nullable BoundsRouting newRouting) {
        return new Fragment(
                id, root, placement, output, hashColumns, estimatedInputBytes, hashGroup, newRouting, frequentKeys);
    }

    public Fragment withFrequentKeys(FrequentKeys keys) {
        return new Fragment(id, root, placement, output, hashColumns, estimatedInputBytes, hashGroup, routing, keys);
    }

    public Fragment withRoot(PlanNode newRoot) {
        return new Fragment(
                id, newRoot, placement, output, hashColumns, estimatedInputBytes, hashGroup, routing, frequentKeys);
    }
}
