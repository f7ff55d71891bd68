package io.nyala.optimizer.tree;

import static io.nyala.function.expression.Expressions.combineConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Constructors of small plan shapes that omit a node when it would do nothing. */
public final class Plans {
    private Plans() {}

    public static Set<Column> getOutputSet(PlanNode node) {
        return new HashSet<>(node.getOutputColumns());
    }

    public static PlanNode addFilter(PlanNode input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Filter(input, combineConjuncts(conjuncts));
    }

    public static Project selectColumns(PlanNode input, List<Column> columns) {
        return new Project(input, columns, List.copyOf(columns));
    }

    /** Emits the keys of assignments, in their iteration order. */
    public static Project createProject(PlanNode input, Map<Column, Expression> assignments) {
        return new Project(input, List.copyOf(assignments.keySet()), List.copyOf(assignments.values()));
    }

    /** Emits the columns of input, then assignments. */
    public static PlanNode appendColumns(PlanNode input, Map<Column, ? extends Expression> assignments) {
        if (assignments.isEmpty()) {
            return input;
        }
        Map<Column, Expression> allAssignments = createPassThrough(input.getOutputColumns());
        allAssignments.putAll(assignments);
        return createProject(input, allAssignments);
    }

    /** Returns mutable assignments that map each of columns to itself. */
    public static Map<Column, Expression> createPassThrough(Collection<Column> columns) {
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        for (Column column : columns) {
            assignments.put(column, column);
        }
        return assignments;
    }

    public static Map<Column, Expression> getAssignments(Project project) {
        return zipColumns(project.outputs(), project.expressions());
    }

    /** Returns the outputs that have the same value in every projection, with that value. */
    public static Map<Column, Expression> getCommonValues(Expand expand) {
        Map<Column, Expression> values =
                zipColumns(expand.outputs(), expand.projections().getFirst());
        for (List<Expression> projection : expand.projections()) {
            values.entrySet().retainAll(zipColumns(expand.outputs(), projection).entrySet());
        }
        return values;
    }

    /** Returns a mutable map from each of columns to the value with the same index. */
    public static <T> Map<Column, T> zipColumns(List<Column> columns, List<? extends T> values) {
        Map<Column, T> valuesByColumn = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            valuesByColumn.put(columns.get(index), values.get(index));
        }
        return valuesByColumn;
    }

    /** Returns expression if it is a column, and otherwise a new column that assignments maps to expression. */
    public static Column assignColumn(
            Expression expression, Map<Column, Expression> assignments, ColumnAllocator allocator) {
        if (expression instanceof Column column) {
            return column;
        }
        Set<Column> columns = Expressions.getColumns(expression);
        String name = columns.size() == 1 ? columns.iterator().next().name() : "expression";
        Column column = allocator.allocateColumn(name, expression.type());
        assignments.put(column, expression);
        return column;
    }

    public static List<Column> allocateCopies(Collection<Column> columns, ColumnAllocator allocator) {
        List<Column> copies = new ArrayList<>();
        for (Column column : columns) {
            copies.add(allocator.allocateColumn(column.name(), column.type()));
        }
        return copies;
    }

    public static Values createEmpty(List<Column> columns) {
        return new Values(columns, List.of());
    }

    public static boolean isEmpty(PlanNode node) {
        return node instanceof Values values && values.rows().isEmpty();
    }

    public static Aggregate createDistinct(PlanNode input, List<Column> columns) {
        return new Aggregate(input, columns, List.of(), AggregateStep.SINGLE);
    }

    /** Appends row_number() as output. */
    public static Window numberRows(PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, Column output) {
        return new Window(input, partitionBy, orderBy, List.of(WindowCall.createRanking("row_number", output)));
    }

    public static AggregateCall createAggregateCall(
            String name, List<Column> arguments, @Nullable Column filter, Column output) {
        return new AggregateCall(name, arguments, filter, false, List.of(), List.of(), List.of(output));
    }

    public static Join createJoin(JoinKind kind, PlanNode left, PlanNode right, List<Expression> conjuncts) {
        return new Join(kind, left, right, List.of(), combineConjuncts(conjuncts), null);
    }

    public static boolean canSwapInputs(Join join) {
        return join.kind() != JoinKind.SINGLE && join.kind() != JoinKind.ASOF && !hasNullAwareKey(join);
    }

    /** Returns the same join with the other input as its build side. */
    public static Join swapInputs(Join join) {
        JoinKind kind = switch (join.kind()) {
            case INNER, FULL -> join.kind();
            case LEFT -> JoinKind.RIGHT;
            case RIGHT -> JoinKind.LEFT;
            case SEMI -> JoinKind.RIGHT_SEMI;
            case RIGHT_SEMI -> JoinKind.SEMI;
            case ANTI -> JoinKind.RIGHT_ANTI;
            case RIGHT_ANTI -> JoinKind.ANTI;
            case MARK -> JoinKind.RIGHT_MARK;
            case RIGHT_MARK -> JoinKind.MARK;
            case SINGLE, ASOF -> throw new IllegalArgumentException("a " + join.kind() + " join has no mirror kind");
        };
        List<JoinKey> keys = new ArrayList<>();
        for (JoinKey key : join.keys()) {
            keys.add(new JoinKey(key.right(), key.left(), key.nullMatching()));
        }
        return new Join(kind, join.right(), join.left(), keys, join.condition(), join.mark());
    }

    /** Whether every output row of a join of this kind stems from a left row, which is never NULL-extended. */
    public static boolean isLeftDriven(JoinKind kind) {
        return switch (kind) {
            case INNER, LEFT, SEMI, ANTI, SINGLE, MARK, ASOF -> true;
            case RIGHT, FULL, RIGHT_SEMI, RIGHT_ANTI, RIGHT_MARK -> false;
        };
    }

    /**
     * Whether the rows of input with one key may go to different nodes, if each gets a copy of the other input's. A semi join could
     * allow it, but its other input may have as many rows with the key without multiplying the output.
     */
    public static boolean canSpreadInput(Join join, PlanNode input) {
        return switch (join.kind()) {
            case INNER -> true;
            case LEFT, SINGLE -> input == join.left();
            case RIGHT -> input == join.right();
            default -> false;
        };
    }

    /** Returns the key columns of input, one of the inputs of join. */
    public static List<Column> getKeyColumns(Join join, PlanNode input) {
        return mapList(join.keys(), input == join.left() ? JoinKey::left : JoinKey::right);
    }

    /** Whether a join of this kind emits each left row at least once, and no row without one. */
    public static boolean keepsEveryLeftRow(JoinKind kind) {
        return kind == JoinKind.LEFT || kind == JoinKind.SINGLE || kind == JoinKind.MARK || kind == JoinKind.ASOF;
    }

    /** Whether node needs the rows with equal keys on one node, or is the first step of an operator that does. */
    public static boolean groupsRows(Unary node) {
        return node instanceof Aggregate || node instanceof Window || node instanceof RankFilter;
    }

    /**
     * Returns the column of input to which a condition on column, an output of join, can be copied, or null. The
     * condition must reject NULL: a row that loses its partner is then padded with NULL or has a rejected key.
     */
    public static @Nullable Column findInputKey(Join join, PlanNode input, Column column) {
        List<Column> equivalents = new ArrayList<>(List.of(column));
        for (JoinKey key : join.keys()) {
            if (key.nullMatching() == NullMatching.NEVER
                    && (key.left().equals(column) || key.right().equals(column))) {
                equivalents.addAll(List.of(key.left(), key.right()));
            }
        }
        equivalents.retainAll(input.getOutputColumns());
        equivalents.removeIf(equivalent -> input == join.right() && !join.canFilterRightBy(equivalent));
        return equivalents.isEmpty() ? null : equivalents.getFirst();
    }

    private static boolean hasNullAwareKey(Join join) {
        for (JoinKey key : join.keys()) {
            if (key.nullMatching() == NullMatching.UNKNOWN) {
                return true;
            }
        }
        return false;
    }

    public static <T> List<T> concatenate(Collection<? extends T> first, Collection<? extends T> second) {
        List<T> elements = new ArrayList<>(first);
        elements.addAll(second);
        return elements;
    }

    /** Like stream().map().toList(), which costs several times more before it is compiled. */
    public static <T, R> List<R> mapList(Collection<T> elements, Function<T, R> mapper) {
        List<R> results = new ArrayList<>(elements.size());
        for (T element : elements) {
            results.add(mapper.apply(element));
        }
        return results;
    }

    /** Like stream().filter().toList(), which costs several times more before it is compiled. */
    public static <T> List<T> filterList(Collection<T> elements, Predicate<? super T> predicate) {
        List<T> results = new ArrayList<>(elements.size());
        for (T element : elements) {
            if (predicate.test(element)) {
                results.add(element);
            }
        }
        return results;
    }
}
