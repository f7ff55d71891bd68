package io.nyala.runtime.admission;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.access.Role;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.parquet.WideLoads;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.schedule.ExpressionCost;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntUnaryOperator;

/**
 * What the optimizer's estimates say about the size of a query. A wrong estimate costs time, never the result.
 *
 * @param rowCount the rows that the query scans or passes between operators
 * @param expressionRowCount the ExpressionCost of the query
 * @param fragmentStateBytes by fragment id, the state over all nodes of the fragment
 */
public record QueryCost(double rowCount, double expressionRowCount, List<Long> fragmentStateBytes) {
    private static final double LARGE_ROW_COUNT = 20e6;
    private static final long LARGE_STATE_BYTES = 16 << 20;
    private static final int NODE_SHARE_DIVISOR = 4;
    /** One refusal restarts the attempt on all nodes, so a wider one may have more estimated state without a permit. */
    private static final long FREE_STATE_BYTES_PER_NODE = 1 << 20;

    private static final long MAX_FREE_STATE_BYTES = 48 << 20;
    /** A final aggregate holds its groups, and only buffers a part of its input. See journal/heavy-queries.md. */
    private static final int MERGED_INPUT_DIVISOR = 4;

    private static final long MIN_LONG_PAGE_BYTES = 8 << 20;
    private static final int LONG_PAGE_POOL_DIVISOR = 16;
    private static final int WRITE_COPY_COUNT = 5;
    private static final double ROW_OVERHEAD_BYTES = 24;
    private static final double VALUE_BYTES = 16;
    private static final double DELAY_NANOS_PER_ROW_OR_BYTE = 2;

    /** Queries at this limit cannot overtake each other. See journal/heavy-queries.md. */
    private static final double MAX_DELAY_NANOS = 5e9;

    private static final double MAX_STATE_BYTES = 1e15;

    public static QueryCost estimateCost(PlannedQuery query) {
        double rowCount = 0;

        double expressionRowCount = 0;
        List<Long> fragmentStateBytes = new ArrayList<>();
        for (Fragment fragment : query.plan().fragments()) {
            double stateBytes = 0;
            double inputBytes = (double) fragment.estimatedInputBytes();
            for (PlanNode node : PlanTraversal.listNodes(fragment.root())) {
                rowCount += query.estimatedRowCounts().getOrDefault(node, 0.0);
                rowCount += node instanceof PlanNode.TableScan scan ? countRows(query, scan) : 0;
                expressionRowCount += estimateExpressionCost(query, node);
                stateBytes += switch (node) {
                    case PlanNode.Aggregate aggregate
                    when aggregate.step() != PlanNode.AggregateStep.PARTIAL -> estimateBytes(query, node);
                    case PlanNode.Join join -> estimateBytes(query, join.right());
                    case PlanNode.Sort sort -> estimateBytes(query, sort.input());
                    case PlanNode.Window window -> estimateBytes(query, window.input());
                    case PlanNode.TableWrite write ->
                        addWriteBuffers(estimateBytes(query, write.input()))
                                + (double) WideLoads.estimateBytes(write.input().getOutputColumns().stream()
                                        .map(Expression.Column::type));
                    default -> 0;
                };
            }
            fragmentStateBytes.add((long) Math.min(
                    MAX_STATE_BYTES,
                    Math.max(stateBytes, inputBytes / (mergesPartialStates(fragment) ? MERGED_INPUT_DIVISOR : 1))));
        }
        return new QueryCost(rowCount, expressionRowCount, fragmentStateBytes);
    }

    /** Returns the estimated state and in_flight_bytes on a node that runs fragmentIds. nodeCounts gives the nodes of a fragment id. */
    public static long computeNodeBytes(
            ResourceRequest resources, List<Integer> fragmentIds, IntUnaryOperator nodeCounts) {
        long byteCount = fragmentIds.stream()
                .mapToLong(
                        fragmentId -> resources.getFragmentStateBytes(fragmentId) / nodeCounts.applyAsInt(fragmentId))
                .sum();
        long limitBytes = resources.getMemoryLimitBytes() == 0 ? Long.MAX_VALUE : resources.getMemoryLimitBytes();
        return Math.min(byteCount, limitBytes) + resources.getInFlightBytes();
    }

    /**
     * Whether a node with stateBytes needs a permit from the start. A large query is short on a node that only scans a
     * small share, and permits on hundreds of such nodes would make wide queries wait for each other.
     *
     * @param nodeCount the nodes of the attempt
     */
    public static boolean needsPermit(ResourceRequest resources, long stateBytes, int nodeCount) {
        return resources.getAdmission() == Admission.EXCLUSIVE
                || resources.getIsUnderestimated()
                || stateBytes
                        >= Math.clamp(
                                nodeCount * FREE_STATE_BYTES_PER_NODE,
                                LARGE_STATE_BYTES / NODE_SHARE_DIVISOR,
                                MAX_FREE_STATE_BYTES)
                || (double) resources.getRowCount() / nodeCount >= LARGE_ROW_COUNT / NODE_SHARE_DIVISOR;
    }

    /**
     * Whether the query runs in the long lane from its start. Expressions count here but not for permits, since they hold
     * no memory, and since a dictionary or a selective filter can make their estimate far too high.
     *
     * @param nodeCount the nodes of the attempt
     */
    public static boolean isBackground(ResourceRequest resources, int nodeCount) {
        return (double) resources.getExpressionRowCount() / nodeCount >= LARGE_ROW_COUNT / NODE_SHARE_DIVISOR;
    }

    /** Returns how long cheaper queries that arrive later may overtake this one, or 0 if it is not large. */
    public static long getDelayNanos(ResourceRequest resources) {
        double size = (double) resources.getRowCount();
        for (int fragmentId = 0; fragmentId < resources.getFragmentStateBytesCount(); fragmentId++) {
            size += (double) resources.getFragmentStateBytes(fragmentId);
        }
        return (long) Math.min(DELAY_NANOS_PER_ROW_OR_BYTE * size, MAX_DELAY_NANOS);
    }

    /**
     * Returns the largest page that an attempt may read, and the largest batch that it may send. Several copies of a longer value can reach any of its workers, so
     * the query starts again with permits for them on each.
     */
    public static long getMaxPageBytes(ResourceRequest resources, long poolBytes) {
        return resources.getIsRestartable() && !PermitServer.isReserved(resources.getAdmission())
                ? Math.max(MIN_LONG_PAGE_BYTES, poolBytes / LONG_PAGE_POOL_DIVISOR)
                : Long.MAX_VALUE;
    }

    public boolean isLarge() {
        return rowCount + expressionRowCount >= LARGE_ROW_COUNT || hasLargeData();
    }

    private boolean hasLargeData() {
        long stateBytes = 0;
        for (long byteCount : fragmentStateBytes) {
            stateBytes += byteCount;
        }
        return rowCount >= LARGE_ROW_COUNT || stateBytes >= LARGE_STATE_BYTES;
    }

    /** @param admission NONE for a request without estimates, which keeps the start message of a short query small */
    public ResourceRequest createRequest(Role role, Admission admission) {
        long limitBytes = RoleLimit.QUERY_MEMORY.getValue(role);
        ResourceRequest.Builder request = ResourceRequest.newBuilder()
                .setRoleId(role.id())
                .setIsRestartable(true)
                .setMemoryLimitBytes(limitBytes == Long.MAX_VALUE ? 0 : limitBytes);
        if (admission != Admission.NONE) {
            request.setAdmission(admission)
                    .setPermitId(ThreadLocalRandom.current().nextLong())
                    .setRowCount((long) rowCount)
                    .setExpressionRowCount((long) expressionRowCount)
                    .setIsUnderestimated(admission != Admission.OPTIMISTIC && !hasLargeData())
                    .setSizeClass((int) Math.log10(Math.clamp(rowCount, 1, 1e18)))
                    .addAllFragmentStateBytes(fragmentStateBytes);
        }
        return request.build();
    }

    private static boolean mergesPartialStates(Fragment fragment) {
        return PlanTraversal.containsNode(
                fragment.root(),
                node -> node instanceof PlanNode.Aggregate aggregate
                        && aggregate.step() == PlanNode.AggregateStep.FINAL);
    }

    private static double countRows(PlannedQuery query, PlanNode.TableScan scan) {
        return (double) query.scans().get(scan.scanId()).files().getPhysicalRowCount() * scan.getReadRowShare();
    }

    private static double estimateExpressionCost(PlannedQuery query, PlanNode node) {
        if (node instanceof PlanNode.TableScan scan) {
            int cost = ExpressionCost.estimateCost(scan);
            return cost == 0 ? 0 : cost * countRows(query, scan);
        }
        return node instanceof PlanNode.Unary unary
                ? ExpressionCost.estimateCost(unary)
                        * query.estimatedRowCounts().getOrDefault(unary.input(), 0.0)
                : 0;
    }

    /** A write holds its rows several times over: as input, decoded, buffered and encoded. */
    private static double addWriteBuffers(double rowBytes) {
        return rowBytes + Math.min(WRITE_COPY_COUNT * rowBytes, LARGE_STATE_BYTES);
    }

    private static double estimateBytes(PlannedQuery query, PlanNode node) {
        return query.estimatedRowCounts().getOrDefault(node, 0.0)
                * (ROW_OVERHEAD_BYTES + VALUE_BYTES * node.getOutputColumns().size());
    }
}
