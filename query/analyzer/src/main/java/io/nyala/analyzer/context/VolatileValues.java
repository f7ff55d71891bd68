package io.nyala.analyzer.context;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.registry.FunctionRegistry;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions with volatile calls whose values the analysis itself needs, such as the count of LIMIT. All
 * analyses of one statement share an instance, so they get the same values. Confined to the session's thread.
 */
public final class VolatileValues {
    /**
     * The location of an expression in a statement.
     *
     * @param viewIds the views and policies that are being expanded
     */
    public record Site(List<Integer> viewIds, int position, Expression expression) {}

    /** @param occurrence counts the expansions of site within one analysis */
    private record Key(Site site, int occurrence) {}

    private final Map<Key, Literal> values = new HashMap<>();
    private boolean isExecuting;
    private boolean isSpeculating;
    private boolean hasPostponedEffect;

    /** @param isExecuting false if the statement is only described or explained */
    public VolatileValues(boolean isExecuting) {
        this.isExecuting = isExecuting;
    }

    /** Whether expression has a call that changes a session, as set_config and pg_terminate_backend do. */
    public static boolean hasEffect(Expression expression) {
        return (expression instanceof Expression.Call call
                        && FunctionCatalog.getDeclaration(call).isVolatile()
                        && FunctionCatalog.getDeclaration(call).requiresCoordinator())
                || expression.getChildren().stream().anyMatch(VolatileValues::hasEffect);
    }

    public boolean isExecuting() {
        return isExecuting;
    }

    /** Declares that the plans of the following analyses will not run. */
    public void skipExecution() {
        isExecuting = false;
    }

    /**
     * Runs analysis on a snapshot that may be outdated, and whose privileges therefore allow no effect. Returns null if
     * analysis needs one, and so has to run again.
     */
    public <T> @Nullable T runSpeculatively(Supplier<T> analysis) {
        isSpeculating = true;
        hasPostponedEffect = false;
        try {
            T result = analysis.get();
            return hasPostponedEffect ? null : result;
        } finally {
            isSpeculating = false;
        }
    }

    public @Nullable Object evaluateOnce(Site site, int occurrence, EvaluationContext context) {
        if (isSpeculating && hasEffect(site.expression)) {
            hasPostponedEffect = true;
            throw new NyalaException(SqlState.INTERNAL_ERROR, "a call with an effect needs a confirmed snapshot");
        }
        return values.computeIfAbsent(
                        new Key(site, occurrence),
                        _ -> evaluateExpression(shareCalls(site.expression, context), context))
                .value();
    }

    /** Gives one value to all copies of a call such as random(), which a SQL function or BETWEEN may have repeated. */
    private static Expression shareCalls(Expression expression, EvaluationContext context) {
        IdentityHashMap<Expression, Expression> valuesByCall = new IdentityHashMap<>();
        return Expressions.rewriteBottomUp(
                expression,
                node -> node.getChildren().isEmpty() && FunctionRegistry.isVolatile(node) && !hasEffect(node)
                        ? valuesByCall.computeIfAbsent(node, _ -> evaluateExpression(node, context))
                        : node);
    }

    private static Literal evaluateExpression(Expression expression, EvaluationContext context) {
        return new Literal(ConstantFolder.evaluateConstant(expression, context), expression.type());
    }
}
