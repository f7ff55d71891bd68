package io.nyala.execution.cache;

import com.google.protobuf.ByteString;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One query's access to the cached states of its partial aggregates.
 *
 * @param keysByScanId for the fact scan of each cacheable aggregate, a digest of all inputs but that scan's files
 */
public record AggregateCache(QueryCache cache, Map<Integer, ByteString> keysByScanId) {
    /** The counter of a scan's files whose states came from the cache. */
    public static final String CACHED_FILES_COUNTER = "cached files";
    /** The counter of a scan's files whose states were too large for the cache. */
    public static final String REJECTED_FILES_COUNTER = "files too large to cache";

    private static final Set<JoinKind> ROW_WISE_JOINS =
            Set.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI, JoinKind.SINGLE, JoinKind.MARK);

    /**
     * Returns the fact scan of a partial aggregate, or null. Every operator between the two maps each row independently
     * of the others, so the states of a set of files are the merged states of its files.
     */
    public static PlanNode.@Nullable TableScan findFactScan(PlanNode.Aggregate aggregate) {
        return aggregate.step() == PlanNode.AggregateStep.PARTIAL ? findRowWiseSource(aggregate.input()) : null;
    }

    private static PlanNode.@Nullable TableScan findRowWiseSource(PlanNode node) {
        return switch (node) {
            case PlanNode.TableScan scan when !scan.isReplicated() -> scan;
            case PlanNode.Filter _, PlanNode.Project _, PlanNode.Expand _, PlanNode.Unnest _ ->
                findRowWiseSource(node.getInputs().getFirst());
            // StreamingCompiler omits it below a cached aggregate.
            case PlanNode.RankFilter filter when filter.isDense() -> findRowWiseSource(filter.input());
            case PlanNode.Join join when ROW_WISE_JOINS.contains(join.kind()) -> findRowWiseSource(join.left());
            default -> null;
        };
    }
}
