package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.GroupingElement;
import io.nyala.parser.ast.SqlExpression;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Tells the expressions that a query has in its text from those that binding generates, such as the lower(s) of ILIKE.
 * Only grouping sets need that, in which a key can be NULL although its operands are not.
 */
public final class WrittenExpressions {
    private final Set<Expression> written = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Expression> generated = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<String> keyFunctionNames = new HashSet<>();
    private boolean isRecording;

    boolean isRecording() {
        return isRecording;
    }

    public void startRecording(List<GroupingElement> groupBy) {
        isRecording = true;
        for (GroupingElement element : groupBy) {
            switch (element) {
                case Query.GroupingList list ->
                    list.expressions().forEach(key -> {
                        if (key instanceof SqlExpression.FunctionCall call) {
                            keyFunctionNames.add(call.name());
                        }
                    });
                case Query.Rollup rollup -> startRecording(List.copyOf(rollup.lists()));
                case Query.Cube cube -> startRecording(List.copyOf(cube.lists()));
                case Query.GroupingSets sets -> startRecording(sets.elements());
                case Query.AllItems _ -> {}
            }
        }
    }

    /** Whether a key of the grouping sets is a call of functionName. */
    public boolean isKeyFunction(String functionName) {
        return keyFunctionNames.contains(functionName);
    }

    /** @param expression the value of a syntax node, whose operands have already been added */
    public void addExpression(Expression expression) {
        if (isRecording && written.add(expression)) {
            expression.getChildren().forEach(this::addGenerated);
        }
    }

    private void addGenerated(Expression expression) {
        if (!written.contains(expression) && generated.add(expression)) {
            expression.getChildren().forEach(this::addGenerated);
        }
    }

    public boolean isGenerated(Expression expression) {
        // PostgreSQL takes an implicit cast for a written one.
        return generated.contains(expression) && !(expression instanceof Expression.Cast);
    }
}
