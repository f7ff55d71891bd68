package io.nyala.analyzer.scope;

import io.nyala.analyzer.context.SqlFunction;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls of SQL functions in one statement. */
public final class FunctionExpansions {
    private static final int MAX_DEPTH = 32;
    private static final int MAX_EXPANSION_COUNT = 20_000;

    /** @param argumentLiterals the string literals of the caller, by identity */
    private record Frame(SqlFunction function, LiteralBinder literalBinder, Set<Expression> argumentLiterals) {}

    private final Deque<Frame> stack = new ArrayDeque<>(0);
    private final Map<String, List<Integer>> calledIdsByName = new TreeMap<>();
    private int expansionCount;

    /** Returns the number of bodies that are being bound. */
    public int getDepth() {
        return stack.size();
    }

    /** Returns the function whose body is being bound, if any. */
    public @Nullable SqlFunction findCurrent() {
        return stack.isEmpty() ? null : stack.getFirst().function;
    }

    /** Binds the literals of expression that are in the text of the current function. */
    public Expression bindLiterals(Expression expression) {
        Frame frame = stack.peek();
        return frame == null ? expression : frame.literalBinder.bindBody(expression, frame.argumentLiterals::contains);
    }

    /** Returns the result of bodyBinder, in which literalBinder has bound the literals that are not from arguments. */
    public Expression expandFunction(
            SqlFunction function,
            List<Expression> arguments,
            LiteralBinder literalBinder,
            Supplier<Expression> bodyBinder) {
        if (stack.size() == MAX_DEPTH || ++expansionCount > MAX_EXPANSION_COUNT) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "function \"%s\" is recursive, or the statement exceeds %d levels or %d calls of SQL functions"
                            .formatted(function.name(), MAX_DEPTH, MAX_EXPANSION_COUNT));
        }
        Set<Expression> argumentLiterals = Collections.newSetFromMap(new IdentityHashMap<>());
        arguments.forEach(argument -> collectLiterals(argument, argumentLiterals));
        stack.push(new Frame(function, literalBinder, argumentLiterals));
        try {
            return bindLiterals(bodyBinder.get());
        } finally {
            stack.pop();
        }
    }

    private static void collectLiterals(Expression expression, Set<Expression> literals) {
        Expression.Cast cast = LiteralBinder.findLiteralCast(expression);
        if (cast != null) {
            literals.add(cast.operand());
        }
        expression.getChildren().forEach(child -> collectLiterals(child, literals));
    }

    /** Records that the statement's own text calls functionId by name. */
    public void recordCall(String name, int functionId) {
        List<Integer> functionIds = calledIdsByName.computeIfAbsent(name, _ -> new ArrayList<>());
        if (!functionIds.contains(functionId)) {
            functionIds.add(functionId);
        }
    }

    public Map<String, List<Integer>> getCalledIdsByName() {
        return calledIdsByName;
    }
}
