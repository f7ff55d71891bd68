package io.nyala.analyzer;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.expression.SqlFunctionBinder;
import io.nyala.analyzer.query.QueryAnalyzer;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.FunctionUse;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.StatementState;
import io.nyala.common.NyalaException;
import io.nyala.function.text.SqlQuoting;
import io.nyala.parser.PortableText;
import io.nyala.parser.SourceToken;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Formats the body of a SQL function so that it calls the same functions under the current search path. */
public final class FunctionPrinter {
    private FunctionPrinter() {}

    /** Checks no privilege, because definitions are public. */
    public static String formatBody(AnalysisContext context, SqlFunction function) {
        Scope scope = Scope.createRoot(
                        StatementState.createForPrinting(context, null, QueryAnalyzer::analyzeQuery), List.of())
                .withClause(Clause.FUNCTION_BODY);
        List<FunctionUse> uses = scope.state().getFunctionExpansions().recordUsesOfOuterBody();
        try {
            scope.state()
                    .getFunctionExpansions()
                    .expandFunction(function, () -> SqlFunctionBinder.checkBody(scope, function));
        } catch (NyalaException _) {
            // A function whose callee was dropped with its schema must not fail a listing of all functions.
        }
        List<SourceToken> tokens = SourceToken.listTokens(function.bodyText());
        NavigableMap<Integer, String> replacements = new TreeMap<>();
        uses.forEach(use -> replacements.putAll(use.listReplacements(function.bodyText(), tokens)));
        StringBuilder text = new StringBuilder(function.bodyText());
        replacements
                .reversed()
                .forEach((index, replacement) -> text.replace(
                        tokens.get(index).startIndex(), tokens.get(index).endIndex(), replacement));
        return PortableText.normalizeText(text.toString(), SqlQuoting::quoteLiteral);
    }
}
