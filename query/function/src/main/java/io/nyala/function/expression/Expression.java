package io.nyala.function.expression;

import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression without subqueries. Coercions are explicit Cast nodes, so the operands of a comparison,
 * and the results of CASE and COALESCE, have one kind, one physical type and one scale. Equality is structural.
 */
public sealed interface Expression {
    DataType type();

    /** A column of a plan node. Its id is unique within a query; name is for display and is fixed for an id. */
    record Column(int id, String name, DataType type) implements Expression {
        // The planner hashes columns constantly. The generated methods are slow before they are compiled, and their
        // result differs between processes.
        @Override
        public int hashCode() {
            return id;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return this == other
                    || (other instanceof Column column
                            && id == column.id
                            && name.equals(column.name)
                            && type.equals(column.type));
        }
    }

    /** A boxed value, as TypeKind documents. */
    record Literal(@Nullable Object value, DataType type) implements Expression {
        public static final Literal TRUE = new Literal(true, DataType.BOOLEAN);
        public static final Literal FALSE = new Literal(false, DataType.BOOLEAN);

        @Override
        public int hashCode() {
            return 31 * Objects.hashCode(value) + type.hashCode();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return this == other
                    || (other instanceof Literal literal
                            && Objects.equals(value, literal.value)
                            && type.equals(literal.type));
        }
    }

    /** A function or operator. The name and the argument types identify its implementation on every node. */
    record Call(String name, List<Expression> arguments, DataType type) implements Expression {}

    /** If isExplicit, text that is too long for type is truncated; otherwise it is an error. */
    record Cast(Expression operand, DataType type, boolean isExplicit) implements Expression {}

    /** Later operands are evaluated only for rows that earlier ones leave NULL. */
    record Coalesce(List<Expression> operands, DataType type) implements Expression {}

    /** A result is evaluated only for rows whose first true condition has the same index. */
    record Case(List<Expression> conditions, List<Expression> results, Expression defaultResult, DataType type)
            implements Expression {}

    /** An expression of type boolean. */
    sealed interface Condition extends Expression {
        @Override
        default DataType type() {
            return DataType.BOOLEAN;
        }
    }

    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Condition {}

    record And(List<Expression> operands) implements Condition {}

    record Or(List<Expression> operands) implements Condition {}

    record Not(Expression operand) implements Condition {}

    record IsNull(Expression operand) implements Condition {}

    record InList(Expression operand, List<Expression> candidates) implements Condition {}

    /** Returns the direct operands. */
    default List<Expression> getChildren() {
        return switch (this) {
            case Column _, Literal _ -> List.of();
            case Call call -> call.arguments();
            case Cast cast -> List.of(cast.operand());
            case Coalesce coalesce -> coalesce.operands();
            case Case node ->
                Stream.of(node.conditions(), node.results(), List.of(node.defaultResult()))
                        .flatMap(List::stream)
                        .toList();
            case Comparison comparison -> List.of(comparison.left(), comparison.right());
            case And and -> and.operands();
            case Or or -> or.operands();
            case Not not -> List.of(not.operand());
            case IsNull isNull -> List.of(isNull.operand());
            case InList inList ->
                Stream.concat(Stream.of(inList.operand()), inList.candidates().stream())
                        .toList();
        };
    }

    /** Returns this node with its operands replaced, in the order of getChildren. */
    default Expression withChildren(List<Expression> children) {
        int count = children.size();
        return switch (this) {
            case Column _, Literal _ -> this;
            case Call call -> new Call(call.name(), children, call.type());
            case Cast cast -> new Cast(children.getFirst(), cast.type(), cast.isExplicit());
            case Coalesce coalesce -> new Coalesce(children, coalesce.type());
            case Case node ->
                new Case(
                        children.subList(0, count / 2),
                        children.subList(count / 2, count - 1),
                        children.getLast(),
                        node.type());
            case Comparison comparison ->
                new Comparison(comparison.operator(), children.getFirst(), children.getLast());
            case And _ -> new And(children);
            case Or _ -> new Or(children);
            case Not _ -> new Not(children.getFirst());
            case IsNull _ -> new IsNull(children.getFirst());
            case InList _ -> new InList(children.getFirst(), children.subList(1, count));
        };
    }
}
