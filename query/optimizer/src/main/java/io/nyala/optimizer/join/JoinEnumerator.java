package io.nyala.optimizer.join;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.ColumnEstimates;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.estimate.JoinCardinality;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cheap bushy join tree. Dynamic programming over connected subsets is exact for up to MAX_EXACT_COUNT inputs.
 * With more, the pairs with the smallest results are joined greedily until that many subtrees remain.
 */
final class JoinEnumerator {
    private static final int MAX_EXACT_COUNT = 10;

    private final List<JoinTreeFlattener.JoinInput> inputs;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final ColumnEstimates columns = new ColumnEstimates();
    private final JoinGraph graph;
    private int pairCount;

    /**
     * A join tree over inputSet; left and right are null for a single input.
     *
     * @param correctedSet the result of Corrections.findInputs
     */
    private record Candidate(
            BitSet inputSet,
            BitSet neighbors,
            BitSet keyNeighbors,
            BitSet correctedSet,
            Estimate estimate,
            double cost,
            @Nullable Candidate left,
            @Nullable Candidate right) {
        int getFirstInput() {
            return inputSet.nextSetBit(0);
        }

        boolean hasKeys() {
            return right != null && left != null && right.keyNeighbors.intersects(left.inputSet);
        }
    }

    /** @param sequence breaks ties, in order of creation */
    private record Pair(Candidate join, boolean hasKeys, int sequence) {}

    JoinEnumerator(JoinTreeFlattener tree, CardinalityEstimator estimator, CostModel costModel) {
        this.inputs = tree.inputs;
        this.estimator = estimator;
        this.costModel = costModel;
        inputs.forEach(
                input -> columns.addAll(estimator.estimateNode(input.node()).columns()));
        this.graph = new JoinGraph(inputs, tree.conjuncts, columns);
    }

    PlanNode createBestTree() {
        List<Candidate> candidates = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            BitSet inputSet = new BitSet();
            inputSet.set(index);
            Estimate estimate = estimator.estimateNode(inputs.get(index).node());
            candidates.add(new Candidate(
                    inputSet,
                    graph.getNeighbors(index),
                    graph.getKeyNeighbors(index),
                    estimator.getCorrections().findInputs(inputs.get(index).node()),
                    estimate,
                    0,
                    null,
                    null));
        }
        if (candidates.size() > MAX_EXACT_COUNT) {
            reduceGreedily(candidates);
        }
        return createPlan(enumerateSubsets(candidates));
    }

    private void reduceGreedily(List<Candidate> candidates) {
        Queue<Pair> pairs = new PriorityQueue<>(Comparator.comparing((Pair pair) -> !pair.hasKeys)
                .thenComparingDouble(pair -> pair.join.estimate.rowCount())
                .thenComparingInt(Pair::sequence));
        for (int index = 0; index < candidates.size(); index++) {
            addPairs(candidates.get(index), candidates.subList(0, index), pairs);
        }
        Set<Candidate> joined = Collections.newSetFromMap(new IdentityHashMap<>());
        while (candidates.size() > MAX_EXACT_COUNT) {
            Candidate best = pairs.remove().join;
            if (!joined.contains(best.left) && !joined.contains(best.right)) {
                joined.add(requireNonNull(best.left));
                joined.add(requireNonNull(best.right));
                candidates.removeIf(joined::contains);
                addPairs(best, candidates, pairs);
                candidates.add(best);
            }
        }
    }

    private void addPairs(Candidate candidate, List<Candidate> others, Queue<Pair> pairs) {
        for (Candidate other : others) {
            Candidate join = joinCandidates(candidate, other, null);
            if (join != null) {
                pairs.add(new Pair(join, join.hasKeys(), pairCount++));
            }
        }
    }

    private Candidate enumerateSubsets(List<Candidate> candidates) {
        @Nullable Candidate[] bestBySubset = new Candidate[1 << candidates.size()];
        for (int index = 0; index < candidates.size(); index++) {
            bestBySubset[1 << index] = candidates.get(index);
        }
        for (int subset = 1; subset < bestBySubset.length; subset++) {
            int highestBit = Integer.highestOneBit(subset);
            int rest = subset ^ highestBit;
            for (int part = rest; part > 0; part = (part - 1) & rest) {
                Candidate first = bestBySubset[part];
                Candidate second = bestBySubset[subset ^ part];
                if (first != null && second != null) {
                    bestBySubset[subset] = joinCandidates(first, second, bestBySubset[subset]);
                }
            }
        }
        return requireNonNull(bestBySubset[bestBySubset.length - 1]);
    }

    /** Returns the join of first and second if it is allowed and cheaper than best, a tree over the same inputs. */
    private @Nullable Candidate joinCandidates(Candidate first, Candidate second, @Nullable Candidate best) {
        Candidate left = isDependent(first) ? second : first;
        Candidate right = left == first ? second : first;
        boolean isAllowed = isDependent(right)
                ? !isDependent(left)
                        && JoinGraph.containsAll(left.inputSet, graph.getPrerequisites(right.getFirstInput()))
                : left.neighbors.intersects(right.inputSet);
        if (!isAllowed) {
            return best;
        }
        Estimate estimate = best == null ? estimateJoin(left, right) : best.estimate;
        boolean hasKeys = right.keyNeighbors.intersects(left.inputSet);
        double joinCost = Math.min(
                costModel.estimateJoin(left.estimate, right.estimate, hasKeys, true),
                costModel.estimateJoin(right.estimate, left.estimate, hasKeys, !isDependent(right)));
        double cost = left.cost + right.cost + joinCost + costModel.estimateOutput(estimate);
        if (best != null && best.cost <= cost) {
            return best;
        }
        return new Candidate(
                createUnion(left.inputSet, right.inputSet),
                createUnion(left.neighbors, right.neighbors),
                createUnion(left.keyNeighbors, right.keyNeighbors),
                createUnion(left.correctedSet, right.correctedSet),
                estimate,
                cost,
                left,
                right);
    }

    private Estimate estimateJoin(Candidate left, Candidate right) {
        JoinKind kind = isDependent(right) ? inputs.get(right.getFirstInput()).kind() : JoinKind.INNER;
        List<Expression> conjuncts = isDependent(right)
                ? inputs.get(right.getFirstInput()).conjuncts()
                : graph.findConjuncts(left.inputSet, right.inputSet);
        double rowCount = JoinCardinality.estimateRowCount(
                kind,
                left.estimate.rowCount(),
                right.estimate.rowCount(),
                conjuncts,
                column -> graph.containsColumn(right.inputSet, column),
                columns);
        // One copy of each key, at least, is dropped above the join.
        double rightBytes = kind.emitsRightColumns() ? Math.max(0, right.estimate.rowBytes() - Long.BYTES) : 0;
        return new Estimate(
                rowCount * estimator.getCorrections().getJoinFactor(left.correctedSet, right.correctedSet),
                left.estimate.rowBytes() + rightBytes,
                CostModel.estimateJoinNodeCount(left.estimate, right.estimate),
                columns);
    }

    private boolean isDependent(Candidate candidate) {
        return candidate.left == null && graph.isDependent(candidate.getFirstInput());
    }

    private PlanNode createPlan(Candidate candidate) {
        Candidate left = candidate.left;
        Candidate right = candidate.right;
        if (left == null || right == null) {
            return inputs.get(candidate.getFirstInput()).node();
        }
        List<Expression> conjuncts = graph.findConjuncts(left.inputSet, right.inputSet);
        if (!isDependent(right)) {
            return Plans.createJoin(JoinKind.INNER, createPlan(left), createPlan(right), conjuncts);
        }
        JoinTreeFlattener.JoinInput input = inputs.get(right.getFirstInput());
        return Plans.addFilter(
                Plans.createJoin(input.kind(), createPlan(left), input.node(), input.conjuncts()), conjuncts);
    }

    private static BitSet createUnion(BitSet first, BitSet second) {
        BitSet union = (BitSet) first.clone();
        union.or(second);
        return union;
    }
}
