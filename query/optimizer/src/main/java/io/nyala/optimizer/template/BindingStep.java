package io.nyala.optimizer.template;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SortKey;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One decision of a PlanTemplate about files, stated without them. ScanBinder applies the steps in order. */
public sealed interface BindingStep {
    /** A column of the scan with scanId. */
    record ScanKey(int scanId, Column column) {
        public static ScanKey of(KeyOrigin origin) {
            return new ScanKey(origin.scan().scanId(), origin.column());
        }
    }

    /**
     * Selects the files of the next scan id.
     *
     * @param scan has its whole filter, in which DeferredConditions are still wrapped
     * @param minRowCount the number of rows after which the consumer stops reading
     * @param order the first key of a TopN above the scan, by which its files are ordered
     */
    record SelectFiles(
            TableScan scan,
            boolean isReplicated,
            long minRowCount,
            @Nullable SortKey order) implements BindingStep {
        public SelectFiles rewriteFilter(UnaryOperator<Expression> rewriter) {
            return new SelectFiles(
                    ExpressionRewrites.replaceFilter(scan, rewriter.apply(scan.filter())),
                    isReplicated,
                    minRowCount,
                    order);
        }
    }

    /** The plan relies on one node scanning all rows of each file. */
    record KeepWholeFiles(int scanId) implements BindingStep {}

    /** Drops the files of key whose ranges intersect none of otherKey, except for one if that would leave none. */
    record RemoveUnmatchedFiles(ScanKey key, ScanKey otherKey) implements BindingStep {}

    /** Gives the output of a fragment its BoundsRouting, whose documentation has the other components. */
    record RouteByBounds(
            int fragmentId,
            ScanKey receiver,
            @Nullable ScanKey sender,
            boolean keepsUnmatchedRows,
            double estimatedRowCount)
            implements BindingStep {}
}
