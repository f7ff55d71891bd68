package io.nyala.optimizer.share;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Computes equal subplans once, whether they come from a CTE, a view or repeated text. It runs after predicate pushdown,
 * so references with different filters stay separate, and before column pruning, so different column sets do not.
 */
public final class ShareEqualSubplans implements OptimizerRule {
    private static final int MAX_SHARED_COUNT = 32;

    private final PlanningContext context;
    private final SharedPlans sharedPlans;

    /** @param shape a hash of the operators, tables and constants below node */
    private record Candidate(PlanNode node, int shape, int nodeCount) {}

    public ShareEqualSubplans(PlanningState state) {
        this.context = state.context();
        this.sharedPlans = state.sharedPlans();
    }

    public static boolean scansTableTwice(PlanNode root) {
        Set<Long> tableIds = new HashSet<>();
        return PlanTraversal.containsNode(
                root, node -> node instanceof TableScan scan && !tableIds.add(scan.tableId()));
    }

    @Override
    public PlanNode rewriteStatement(PlanNode root, SharedPlans plans) {
        return rewritePlan(root);
    }

    /** Also replaces the copies in the shared plans that original reads. */
    @Override
    public PlanNode rewritePlan(PlanNode original) {
        PlanNode root = original;
        for (int count = 0; count < MAX_SHARED_COUNT; count++) {
            List<PlanNode> copies = findLargestCopies(root);
            if (copies.isEmpty()) {
                break;
            }
            int sharedId = sharedPlans.addPlan(copies.getFirst());
            sharedPlans.markOptional(sharedId);
            root = sharedPlans.rewritePlans(root, plan -> replaceCopies(plan, copies, sharedId));
        }
        return root;
    }

    private List<PlanNode> findLargestCopies(PlanNode root) {
        List<Candidate> candidates = new ArrayList<>();
        collectCandidates(root, false, candidates);
        for (int sharedId : sharedPlans.listReadIds(root)) {
            collectCandidates(sharedPlans.getPlan(sharedId), true, candidates);
        }
        candidates.sort(Comparator.comparingInt(Candidate::nodeCount).reversed());
        Map<Integer, List<Candidate>> candidatesByShape =
                candidates.stream().collect(Collectors.groupingBy(Candidate::shape));
        for (Candidate candidate : candidates) {
            List<PlanNode> copies = new ArrayList<>();
            for (Candidate other : requireNonNull(candidatesByShape.get(candidate.shape))) {
                context.checkCancellation();
                if (other == candidate || areEqual(candidate.node, other.node)) {
                    copies.add(other.node);
                }
            }
            if (copies.size() > 1
                    && !PlanProperties.isVolatile(candidate.node)
                    && PlanProperties.isSelfContained(candidate.node)) {
                return copies;
            }
        }
        return List.of();
    }

    /** @param isExcluded true for a part of a join tree, since sharing it would fix the join order */
    private static Candidate collectCandidates(PlanNode node, boolean isExcluded, List<Candidate> candidates) {
        int shape = node instanceof TableScan scan
                ? Long.hashCode(scan.tableId())
                : node.getClass().getName().hashCode();
        for (Expression expression : NodeExpressions.getExpressions(node)) {
            shape = shape * 31 + hashConstants(expression);
        }
        int nodeCount = 1;
        for (PlanNode input : node.getInputs()) {
            Candidate inputCandidate =
                    collectCandidates(input, node instanceof Join && input instanceof Join, candidates);
            shape = shape * 31 + inputCandidate.shape;
            nodeCount += inputCandidate.nodeCount;
        }
        Candidate candidate = new Candidate(node, shape, nodeCount);
        if (!isExcluded && isWorthSharing(node)) {
            candidates.add(candidate);
        }
        return candidate;
    }

    private static int hashConstants(Expression expression) {
        int hash = expression instanceof Literal literal ? Objects.hashCode(literal.value()) : 1;
        for (Expression child : expression.getChildren()) {
            hash = hash * 31 + hashConstants(child);
        }
        return hash;
    }

    /** A filter above an expensive operator, such as HAVING, is shared with it so that fewer rows are kept. */
    private static boolean isWorthSharing(PlanNode node) {
        return node instanceof Join
                || node instanceof Aggregate
                || node instanceof Window
                || (node instanceof Filter filter && isWorthSharing(filter.input()));
    }

    private static boolean areEqual(PlanNode first, PlanNode second) {
        List<Column> firstColumns = ColumnRenamer.listDefinedColumns(first);
        List<Column> secondColumns = ColumnRenamer.listDefinedColumns(second);
        return Plans.mapList(firstColumns, Column::type).equals(Plans.mapList(secondColumns, Column::type))
                && new ColumnRenamer(Plans.zipColumns(secondColumns, firstColumns))
                        .renamePlan(second)
                        .equals(first);
    }

    private static PlanNode replaceCopies(PlanNode node, List<PlanNode> copies, int sharedId) {
        return copies.stream().anyMatch(copy -> copy == node)
                ? SharedPlans.createScan(sharedId, node.getOutputColumns())
                : PlanTraversal.rewriteInputs(node, input -> replaceCopies(input, copies, sharedId));
    }
}
