package io.nyala.analyzer.expression;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.parser.ast.TableReference;
import io.nyala.vector.type.DataType;

/** Evaluates FOR SYSTEM_TIME AS OF and FOR SYSTEM_VERSION AS OF. */
public final class AsOfBinder {
    private AsOfBinder() {}

    /** Returns the metadata version to read, which is the current one if the argument has no value yet. */
    public static long bindVersion(Scope outerScope, TableReference.AsOf asOf) {
        Scope scope = outerScope.createChild(Namespace.EMPTY, Clause.CONSTANT);
        AnalysisContext context = scope.state().getContext();
        int position = asOf.value().position();
        Expression value = ExpressionBinder.bindAsType(
                scope, asOf.value(), asOf.isTime() ? DataType.TIMESTAMPTZ : DataType.BIGINT, "AS OF");
        if (scope.evaluateConstant(value, position, "the argument of AS OF") instanceof Long number) {
            if (asOf.isTime() && number > context.evaluationContext().statementStartMicros()) {
                throw Errors.createError(
                        SqlState.INVALID_PARAMETER_VALUE, position, "the time of AS OF is in the future");
            }
            return asOf.isTime() ? context.versionLookup().findVersion(number) : number;
        } else if (scope.hasValue(value)) {
            throw Errors.createError(
                    SqlState.INVALID_PARAMETER_VALUE, position, "the argument of AS OF must not be null");
        }
        return context.snapshot().getVersion();
    }

    public static NyalaException createUnsupportedError(String cause) {
        return new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "AS OF is not supported " + cause);
    }
}
