package io.nyala.analyzer.scope;

import io.nyala.analyzer.context.SqlFunction;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls of SQL functions in one statement. */
public final class FunctionExpansions {
    private static final int MAX_DEPTH = 32;
    private static final int MAX_EXPANSION_COUNT = 20_000;

    private final Deque<SqlFunction> stack = new ArrayDeque<>(0);
    private final Map<String, List<Integer>> calledIdsByName = new TreeMap<>();
    private int expansionCount;
    private @Nullable List<FunctionUse> outerBodyUses;

    /** Returns a list that receives the calls in the body of the next function that is expanded. */
    public List<FunctionUse> recordUsesOfOuterBody() {
        outerBodyUses = new ArrayList<>();
        return outerBodyUses;
    }

    /** Returns that list while that body is being bound. */
    public @Nullable List<FunctionUse> findRecordedUses() {
        return stack.size() == 1 ? outerBodyUses : null;
    }

    /** Returns the function whose body is being bound, if any. */
    public @Nullable SqlFunction findCurrent() {
        return stack.peek();
    }

    public <T> T expandFunction(SqlFunction function, Supplier<T> binder) {
        if (stack.size() == MAX_DEPTH || ++expansionCount > MAX_EXPANSION_COUNT) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "function \"%s\" is recursive, or the statement exceeds %d levels or %d calls of SQL functions"
                            .formatted(function.name(), MAX_DEPTH, MAX_EXPANSION_COUNT));
        }
        stack.push(function);
        try {
            return binder.get();
        } finally {
            stack.pop();
        }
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
