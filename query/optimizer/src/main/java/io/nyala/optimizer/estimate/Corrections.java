package io.nyala.optimizer.estimate;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What measurements have shown about the estimates of one statement. Each correction is a factor on the row count of a set of
 * join inputs. Like the selectivity of a condition, it applies where those inputs first meet, so it holds in any join order.
 * Confined to the statement's thread. See journal/adaptive-joins.md.
 */
public final class Corrections {
    /** An input of a join tree. Every planning of a statement gives its columns the same ids. */
    private record Input(Class<?> nodeClass, Column column) {}

    /** @param inputSet indexes in inputs */
    private record Correction(BitSet inputSet, double factor) {}

    private final List<Input> inputs = new ArrayList<>();
    private final List<Correction> corrections = new ArrayList<>();
    private final Map<List<Column>, List<List<Object>>> frequentKeysByColumns = new HashMap<>(0);
    private boolean allowsBroadcasts = true;

    public Corrections createCopy() {
        Corrections copy = new Corrections();
        copy.inputs.addAll(inputs);
        copy.corrections.addAll(corrections);
        copy.frequentKeysByColumns.putAll(frequentKeysByColumns);
        copy.allowsBroadcasts = allowsBroadcasts;
        return copy;
    }

    public boolean isEmpty() {
        return corrections.isEmpty() && frequentKeysByColumns.isEmpty() && allowsBroadcasts;
    }

    /** Multiplies the estimate of node, and of any plan that joins the same inputs, by factor. */
    public void addFactor(PlanNode node, double factor) {
        BitSet inputSet = new BitSet();
        if (tryAddInputs(node, inputSet)) {
            corrections.add(new Correction(inputSet, factor));
        }
    }

    /** @param keys the values of the key columns of input that would overload a receiver of the shuffle for join */
    public void addFrequentKeys(Join join, PlanNode input, List<List<Object>> keys) {
        frequentKeysByColumns.put(listKeyColumns(join, input), keys);
    }

    public List<List<Object>> getFrequentKeys(Join join, PlanNode input) {
        return frequentKeysByColumns.getOrDefault(listKeyColumns(join, input), List.of());
    }

    /** Records that no estimate is reliable enough to send a build side to every node. */
    public void forbidBroadcasts() {
        allowsBroadcasts = false;
    }

    public boolean allowsBroadcasts() {
        return allowsBroadcasts;
    }

    /** Returns the corrected inputs that occur in root, for getJoinFactor. */
    public BitSet findInputs(PlanNode root) {
        BitSet inputSet = new BitSet();
        if (!corrections.isEmpty()) {
            PlanTraversal.visitNodes(root, node -> inputSet.or(matchInputs(node)));
        }
        return inputSet;
    }

    /** Returns the product of the corrections that need inputs of both leftSet and rightSet, and no others. */
    public double getJoinFactor(BitSet leftSet, BitSet rightSet) {
        double factor = 1;
        for (Correction correction : corrections) {
            BitSet missingSet = (BitSet) correction.inputSet.clone();
            missingSet.andNot(leftSet);
            missingSet.andNot(rightSet);
            if (missingSet.isEmpty()
                    && correction.inputSet.intersects(leftSet)
                    && correction.inputSet.intersects(rightSet)) {
                factor *= correction.factor;
            }
        }
        return factor;
    }

    /** Returns the factor on the row count that the estimates of the inputs of node give. */
    double getFactor(PlanNode node) {
        if (node instanceof Join join && !corrections.isEmpty()) {
            return getJoinFactor(findInputs(join.left()), findInputs(join.right()));
        }
        double factor = 1;
        for (Correction correction : corrections) {
            if (correction.inputSet.cardinality() == 1 && correction.inputSet.intersects(matchInputs(node))) {
                factor *= correction.factor;
            }
        }
        return factor;
    }

    /** Returns the key columns of input, and then those of the other input of join. */
    private static List<Column> listKeyColumns(Join join, PlanNode input) {
        return Plans.concatenate(
                Plans.getKeyColumns(join, input),
                Plans.getKeyColumns(join, input == join.left() ? join.right() : join.left()));
    }

    private BitSet matchInputs(PlanNode node) {
        BitSet inputSet = new BitSet();
        for (int index = 0; index < inputs.size(); index++) {
            Input input = inputs.get(index);
            inputSet.set(
                    index,
                    input.nodeClass.isInstance(node) && node.getOutputColumns().contains(input.column));
        }
        return inputSet;
    }

    /** Returns false if an input of the join tree node has no column by which it could be recognized. */
    private boolean tryAddInputs(PlanNode node, BitSet inputSet) {
        if (node instanceof Join || node instanceof Project || node instanceof Filter) {
            return node.getInputs().stream().allMatch(input -> tryAddInputs(input, inputSet));
        }
        if (node.getOutputColumns().isEmpty()) {
            return false;
        }
        if (matchInputs(node).isEmpty()) {
            inputs.add(new Input(node.getClass(), node.getOutputColumns().getLast()));
        }
        inputSet.or(matchInputs(node));
        return true;
    }
}
