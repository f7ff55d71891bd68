package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A part of an expression that needs a plan node of its own. The expression refers to its outputs, and DeferredPlanner
 * adds the node below the operator that evaluates the expression.
 */
public sealed interface DeferredExpression {
    List<Column> outputs();

    /** Returns the expressions that are evaluated on the input row. */
    List<Expression> getOperands();

    /** Applies rewriter to the operands, and planRewriter to the expressions within a subquery. */
    DeferredExpression rewriteExpressions(UnaryOperator<Expression> rewriter, UnaryOperator<Expression> planRewriter);

    /** @param kind SINGLE, whose outputs are columns of plan, or MARK, whose only output is the mark */
    record Subquery(JoinKind kind, PlanNode plan, Expression condition, List<Column> outputs)
            implements DeferredExpression {
        @Override
        public List<Expression> getOperands() {
            return List.of(condition);
        }

        @Override
        public DeferredExpression rewriteExpressions(
                UnaryOperator<Expression> rewriter, UnaryOperator<Expression> planRewriter) {
            return new Subquery(
                    kind, PlanExpressions.rewriteExpressions(plan, planRewriter), rewriter.apply(condition), outputs);
        }
    }

    /** A set-returning function in the select list. */
    record SetFunctionCall(String name, List<Expression> arguments, List<Column> outputs)
            implements DeferredExpression {
        @Override
        public List<Expression> getOperands() {
            return arguments;
        }

        @Override
        public DeferredExpression rewriteExpressions(
                UnaryOperator<Expression> rewriter, UnaryOperator<Expression> planRewriter) {
            return new SetFunctionCall(name, arguments.stream().map(rewriter).toList(), outputs);
        }
    }

    /** A volatile value that an expression uses several times, and so must be evaluated once. */
    record SharedValue(Expression value, List<Column> outputs) implements DeferredExpression {
        @Override
        public List<Expression> getOperands() {
            return List.of(value);
        }

        @Override
        public DeferredExpression rewriteExpressions(
                UnaryOperator<Expression> rewriter, UnaryOperator<Expression> planRewriter) {
            return new SharedValue(rewriter.apply(value), outputs);
        }
    }
}
