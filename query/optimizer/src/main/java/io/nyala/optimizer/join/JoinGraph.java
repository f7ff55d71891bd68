package io.nyala.optimizer.join;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.estimate.ColumnEstimates;
import io.nyala.optimizer.tree.ColumnEquivalences;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The inputs of a join tree, and the conditions that connect sets of them. Inputs are identified by index. */
final class JoinGraph {
    /** A condition that is not an equality of two columns, with the inputs that it needs. */
    private record Edge(Expression condition, BitSet inputs) {}

    /** Columns that are transitively equal, by ascending domain size, with the inputs that they belong to. */
    private record KeyClass(List<Column> columns, BitSet inputs) {}

    private final List<JoinTreeFlattener.JoinInput> inputs;
    private final Map<Column, Integer> inputIndexes = new HashMap<>();
    private final ColumnEstimates columns;
    private final List<Edge> edges = new ArrayList<>();
    private final List<KeyClass> keyClasses = new ArrayList<>();
    private final List<BitSet> prerequisites = new ArrayList<>();
    private final List<BitSet> neighbors = new ArrayList<>();
    private final List<BitSet> keyNeighbors = new ArrayList<>();

    JoinGraph(List<JoinTreeFlattener.JoinInput> inputs, List<Expression> conjuncts, ColumnEstimates columns) {
        this.inputs = inputs;
        this.columns = columns;
        for (int index = 0; index < inputs.size(); index++) {
            for (Column column : inputs.get(index).node().getOutputColumns()) {
                inputIndexes.put(column, index);
            }
            neighbors.add(new BitSet());
            keyNeighbors.add(new BitSet());
        }
        for (int index = 0; index < inputs.size(); index++) {
            BitSet required = findInputs(combineConjuncts(inputs.get(index).conjuncts()));
            required.clear(index);
            prerequisites.add(required);
            if (inputs.get(index).conjuncts().stream().anyMatch(Predicates::isEquality)) {
                keyNeighbors.get(index).or(required);
            }
        }
        ColumnEquivalences equivalences = new ColumnEquivalences();
        conjuncts.forEach(conjunct -> addConjunct(conjunct, equivalences));
        equivalences.listClasses().forEach(this::addKeyClass);
        connectComponents();
    }

    /** Whether the input is the right side of a left, semi or anti join, and so can be joined in only that role. */
    boolean isDependent(int inputIndex) {
        return inputs.get(inputIndex).kind() != JoinKind.INNER;
    }

    /** Returns the inputs that the left side of a dependent input must include. */
    BitSet getPrerequisites(int inputIndex) {
        return prerequisites.get(inputIndex);
    }

    BitSet getNeighbors(int inputIndex) {
        return neighbors.get(inputIndex);
    }

    /** Returns the inputs with which a hash join is possible. */
    BitSet getKeyNeighbors(int inputIndex) {
        return keyNeighbors.get(inputIndex);
    }

    boolean containsColumn(BitSet inputSet, Column column) {
        Integer inputIndex = inputIndexes.get(column);
        return inputIndex != null && inputSet.get(inputIndex);
    }

    /** Returns the conditions of inner joins and filters that become applicable when left and right are joined. */
    List<Expression> findConjuncts(BitSet left, BitSet right) {
        List<Expression> conjuncts = new ArrayList<>();
        for (KeyClass keyClass : keyClasses) {
            if (keyClass.inputs.intersects(left) && keyClass.inputs.intersects(right)) {
                List<Column> leftColumns = findUnequatedColumns(keyClass, left);
                List<Column> rightColumns = findUnequatedColumns(keyClass, right);
                for (Column column : leftColumns) {
                    conjuncts.add(Predicates.createEquality(column, rightColumns.getFirst()));
                }
                for (Column column : rightColumns.subList(1, rightColumns.size())) {
                    conjuncts.add(Predicates.createEquality(leftColumns.getFirst(), column));
                }
            }
        }
        BitSet union = (BitSet) left.clone();
        union.or(right);
        for (Edge edge : edges) {
            if (containsAll(union, edge.inputs) && !isApplied(edge, left) && !isApplied(edge, right)) {
                conjuncts.add(edge.condition);
            }
        }
        return conjuncts;
    }

    static boolean containsAll(BitSet superset, BitSet subset) {
        for (int index = subset.nextSetBit(0); index >= 0; index = subset.nextSetBit(index + 1)) {
            if (!superset.get(index)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isApplied(Edge edge, BitSet inputSet) {
        return inputSet.cardinality() > 1 && containsAll(inputSet, edge.inputs);
    }

    /** A join between two inputs of the class has equated all of its columns there, so then one represents them. */
    private List<Column> findUnequatedColumns(KeyClass keyClass, BitSet inputSet) {
        List<Column> members = Plans.filterList(keyClass.columns, column -> containsColumn(inputSet, column));
        for (Column member : members) {
            if (!Objects.equals(inputIndexes.get(member), inputIndexes.get(members.getFirst()))) {
                return members.subList(0, 1);
            }
        }
        return members;
    }

    private void addConjunct(Expression conjunct, ColumnEquivalences equivalences) {
        BitSet usedInputs = findInputs(conjunct);
        if (conjunct instanceof Comparison(ComparisonOperator operator, Column left, Column right)
                && operator == ComparisonOperator.EQUAL
                && usedInputs.cardinality() == 2
                && usedInputs.stream().noneMatch(this::isDependent)) {
            equivalences.addEquality(left, right);
            return;
        }
        edges.add(new Edge(conjunct, usedInputs));
        if (usedInputs.cardinality() == 2) {
            connectInputs(usedInputs, neighbors);
        }
        if (Predicates.isEquality(conjunct)
                && !findInputs(conjunct.getChildren().getFirst())
                        .intersects(findInputs(conjunct.getChildren().getLast()))) {
            connectInputs(usedInputs, keyNeighbors);
        }
    }

    private void addKeyClass(Set<Column> members) {
        List<Column> sortedMembers = new ArrayList<>(members);
        sortedMembers.sort(Comparator.comparingDouble(columns::getDomainSize));
        BitSet usedInputs = new BitSet();
        members.forEach(column -> usedInputs.or(findInputs(column)));
        keyClasses.add(new KeyClass(sortedMembers, usedInputs));
        connectInputs(usedInputs, neighbors);
        connectInputs(usedInputs, keyNeighbors);
    }

    private static void connectInputs(BitSet inputSet, List<BitSet> adjacency) {
        for (int index = inputSet.nextSetBit(0); index >= 0; index = inputSet.nextSetBit(index + 1)) {
            adjacency.get(index).or(inputSet);
        }
    }

    /** Allows cross products between inputs that no chain of conditions on independent inputs connects. */
    private void connectComponents() {
        BitSet independent = new BitSet();
        for (int index = 0; index < inputs.size(); index++) {
            independent.set(index, !isDependent(index));
        }
        BitSet unvisited = (BitSet) independent.clone();
        List<BitSet> components = new ArrayList<>();
        while (!unvisited.isEmpty()) {
            BitSet component = new BitSet();
            visitComponent(unvisited.nextSetBit(0), unvisited, component);
            components.add(component);
        }
        for (BitSet component : components) {
            BitSet others = (BitSet) independent.clone();
            others.andNot(component);
            component.stream().forEach(index -> neighbors.get(index).or(others));
        }
    }

    private void visitComponent(int inputIndex, BitSet unvisited, BitSet component) {
        unvisited.clear(inputIndex);
        component.set(inputIndex);
        BitSet adjacent = neighbors.get(inputIndex);
        for (int index = adjacent.nextSetBit(0); index >= 0; index = adjacent.nextSetBit(index + 1)) {
            if (unvisited.get(index)) {
                visitComponent(index, unvisited, component);
            }
        }
    }

    private BitSet findInputs(Expression expression) {
        BitSet usedInputs = new BitSet();
        for (Column column : Expressions.getColumns(expression)) {
            usedInputs.set(requireNonNull(inputIndexes.get(column), column.name()));
        }
        return usedInputs;
    }
}
