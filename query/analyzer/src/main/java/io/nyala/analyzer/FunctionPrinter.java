package io.nyala.analyzer;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.expression.SqlFunctionBinder;
import io.nyala.analyzer.query.QueryAnalyzer;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.StatementState;
import io.nyala.common.NyalaException;
import io.nyala.function.expression.Expression;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.dependency.Dependents;
import io.nyala.parser.PortableText;
import io.nyala.parser.SourceToken;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Formats the body of a SQL function so that it calls the same functions under the current search path, and has the same
 * literals in any time zone. It analyzes the edited text to check that.
 */
public final class FunctionPrinter {
    private final AnalysisContext context;
    private final SqlFunction function;
    private final SourceMap sourceMap = new SourceMap();

    private FunctionPrinter(AnalysisContext context, SqlFunction function) {
        this.context = context;
        this.function = function;
    }

    /** Checks no privilege, because definitions are public. */
    public static PrintedText formatBody(AnalysisContext context, int functionId, SqlFunction function) {
        return new FunctionPrinter(context, function).formatBody(functionId);
    }

    private PrintedText formatBody(int functionId) {
        try {
            Scope scope = createScope(sourceMap);
            LiteralBinder sessionBinder = LiteralBinder.createRecording(context.evaluationContext(), new HashMap<>());
            LiteralBinder binder = LiteralBinder.createForFunction(function, scope);
            if (function.bodyForm() == SqlFunction.BodyForm.UNRECORDED
                    && Dependents.listStoredQueryCallers(context.snapshot(), functionId).stream()
                            .anyMatch(caller -> LiteralBinder.usesOwnValues(context.snapshot(), caller))) {
                // Those callers have fixed values, and can be printed only if these are the session's.
                binder = binder.withFallback(sessionBinder.withoutClock());
            }
            Expression expected = SqlFunctionBinder.expandFunction(
                    scope, function, SqlFunctionBinder.allocateArguments(scope, function), binder);
            LiteralBinder restoredBinder = switch (function.bodyForm()) {
                case RETURN -> sessionBinder;
                case QUOTED -> LiteralBinder.NONE;
                // It is printed as a quoted body, with the values of its bound literals.
                case UNRECORDED ->
                    sessionBinder.withoutKeptCasts(
                            binder, sourceMap.literalCasts.values().stream().flatMap(Collection::stream));
            };
            for (boolean keepsLocalTimes : List.of(false, true)) {
                String candidate = editText(binder, keepsLocalTimes);
                SqlFunction restored = function.withBody(candidate, Map.of(), Map.of());
                if (SqlFunctionBinder.bindDefinition(createScope(null), restored, restoredBinder)
                        .equals(expected)) {
                    return new PrintedText(candidate, null);
                }
            }
            return new PrintedText(function.bodyText(), "a literal has several types");
        } catch (NyalaException e) {
            // A function whose callee was dropped with its schema must not fail a listing of all functions.
            return new PrintedText(function.bodyText(), e.getMessage());
        }
    }

    private Scope createScope(@Nullable SourceMap map) {
        return Scope.createRoot(StatementState.createForPrinting(context, map, QueryAnalyzer::analyzeQuery), List.of())
                .withClause(Clause.FUNCTION_BODY);
    }

    private String editText(LiteralBinder binder, boolean keepsLocalTimes) {
        List<SourceToken> tokens = SourceToken.listTokens(function.bodyText());
        NavigableMap<Integer, String> replacements = new TreeMap<>();
        sourceMap.functions.forEach(use -> replacements.putAll(use.listReplacements(function.bodyText(), tokens)));
        List<Integer> positions = tokens.stream().map(SourceToken::position).toList();
        sourceMap.literalCasts.forEach((position, casts) -> {
            if (casts.stream().allMatch(cast -> binder.bindExpression(cast) instanceof Expression.Literal)) {
                String value = new ViewLiteral(casts, binder, context.evaluationContext()).formatValue(keepsLocalTimes);
                replacements.put(positions.indexOf(position), SqlQuoting.quoteLiteral(value));
            }
        });
        StringBuilder text = new StringBuilder(function.bodyText());
        replacements
                .reversed()
                .forEach((index, replacement) -> text.replace(
                        tokens.get(index).startIndex(), tokens.get(index).endIndex(), replacement));
        return PortableText.normalizeText(text.toString(), SqlQuoting::quoteLiteral);
    }
}
