package io.nyala.analyzer;

import io.nyala.analyzer.ViewTextEditor.Style;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.query.GainedRowFields;
import io.nyala.analyzer.query.QueryAnalyzer;
import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.QueryPlan.OutputColumn;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.SourceMap.RecordUse;
import io.nyala.analyzer.scope.StatementState;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.common.NyalaException;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.PortableText;
import io.nyala.parser.SourceToken;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Formats the query of a view so that it has the view's meaning under the current names and in any time zone. It edits
 * the stored text as little as possible, and analyzes each edited text to check that it gives the view's plan.
 */
public final class ViewPrinter {
    private static final String NO_EQUIVALENT_TEXT =
            "a literal has several types or another value in a function of release 0.5, or the table of a whole row has changed";

    private final AnalysisContext context;
    private final Predicate<Relation> isVisible;
    private final ViewExpansion expansion;
    private final SourceMap sourceMap = new SourceMap();

    /**
     * Checks no privilege, because definitions are public.
     *
     * @param context must return the same object for each lookup of one virtual table
     * @param isVisible whether the unqualified name of a relation resolves to it under the search path of context
     */
    public ViewPrinter(AnalysisContext context, Predicate<Relation> isVisible, ViewMetadata view) {
        this.context = context;
        this.isVisible = isVisible;
        this.expansion = GainedRowFields.createExpansion(view, context, List.of());
    }

    /** @param namesColumns whether the result columns must have the names of the view's columns */
    public PrintedText formatQuery(boolean namesColumns) {
        return formatText(false, (query, plan) -> {
            ViewMetadata view = expansion.getView();
            List<String> names =
                    view.getColumns().stream().map(column -> column.name()).toList();
            String source = " FROM (" + query + ") AS " + ViewTextEditor.formatAlias(view.getName(), names);
            // The query of a rollup declares no columns.
            if (!names.isEmpty() && plan.outputs().size() > names.size()) {
                // A view of release 0.3 expands the current fields of another view's row, and returns only its own
                // columns.
                return names.stream()
                        .map(SqlQuoting::quoteIdentifier)
                        .collect(Collectors.joining(", ", "SELECT ", source));
            }
            return !namesColumns
                            || names.equals(
                                    plan.getFields().stream().map(Field::name).toList())
                    ? query
                    : "SELECT *" + source;
        });
    }

    /** Returns the condition of a policy, whose view is "SELECT 1 FROM table WHERE condition". */
    public PrintedText formatCondition() {
        PrintedText query = formatText(true, (text, _) -> text);
        SourceToken keyword = SourceToken.listTokens(query.text()).stream()
                .filter(token -> token.syntax().equals("where"))
                .findFirst()
                .orElseThrow();
        return new PrintedText(query.text().substring(keyword.endIndex()).strip(), query.problem());
    }

    /** @param finisher completes the equivalent text, given the view's plan */
    private PrintedText formatText(boolean isPolicy, BiFunction<String, QueryPlan, String> finisher) {
        String storedText = PortableText.normalizeText(expansion.getQueryText(), SqlQuoting::quoteLiteral);
        QueryPlan expected;
        try {
            expected = analyzeQuery(SqlParser.parseQuery(expansion.getQueryText()), List.of(expansion));
        } catch (NyalaException e) {
            // A view that can no longer be analyzed must not fail a listing of all views.
            return new PrintedText(storedText, e.getMessage());
        }
        if (sourceMap.formerMeaning != null) {
            return new PrintedText(storedText, sourceMap.formerMeaning);
        }
        String text = findEquivalentText(expected, isPolicy);
        return text == null
                ? new PrintedText(storedText, NO_EQUIVALENT_TEXT)
                : new PrintedText(
                        PortableText.normalizeText(finisher.apply(text, expected), SqlQuoting::quoteLiteral), null);
    }

    private @Nullable String findEquivalentText(QueryPlan expected, boolean isPolicy) {
        ViewTextEditor editor = new ViewTextEditor(context, isVisible, expansion, sourceMap, isPolicy);
        boolean usesWholeRows = sourceMap.relations.stream().anyMatch(editor::hasWholeRowUse);
        List<Style> styles = new ArrayList<>(List.of(Style.RENAMED, Style.EXPANDED));
        if (isPolicy || usesWholeRows) {
            styles.add(isPolicy ? Style.QUALIFIED : Style.ALIASED);
        }
        for (Style style : styles) {
            for (boolean keepsLocalTimes : sourceMap.literalCasts.isEmpty() ? List.of(false) : List.of(false, true)) {
                String candidate = editor.editText(style, keepsLocalTimes);
                if (hasPlan(candidate, expected)) {
                    return candidate;
                }
            }
        }
        // The whole row of a wrapped relation has the fields that the text selects, but is another value.
        boolean aliasesRows = usesWholeRows && sourceMap.records.stream().noneMatch(RecordUse::isOwnRow);
        if (isPolicy && aliasesRows && editor.hasWholeRowUse(sourceMap.relations.getFirst())) {
            return null;
        }
        String result = editor.editText(aliasesRows ? Style.MIXED : Style.WRAPPED, true);
        boolean canListFields = sourceMap.records.stream()
                .filter(use -> use.isChanged() && !use.isOwnRow())
                .allMatch(use -> use.syntax().fieldName() != null
                        || use.syntax().row() instanceof ColumnReference
                        || sourceMap
                                .findRowFunction(use)
                                .filter(function -> RowFunctionColumns.hasFixedPositions(function, sourceMap))
                                .isPresent());
        return canListFields && hasValues(result, expected) ? result : null;
    }

    private boolean hasValues(String candidate, QueryPlan expected) {
        try {
            return PlanValues.collectValues(analyzeQuery(SqlParser.parseQuery(candidate), List.of()))
                    .containsValues(PlanValues.collectValues(expected));
        } catch (NyalaException _) {
            return false;
        }
    }

    private QueryPlan analyzeQuery(Query syntax, List<ViewExpansion> views) {
        StatementState state = StatementState.createForPrinting(
                context, views.isEmpty() ? null : sourceMap, QueryAnalyzer::analyzeQuery);
        QueryPlan plan = QueryAnalyzer.analyzeQuery(Scope.createRoot(state, views), syntax);
        if (!views.isEmpty()) {
            // The casts of set operations and VALUES lists are not part of any bound expression.
            PlanTraversal.visitNodes(
                    plan.root(),
                    node -> ExpressionRewrites.rewriteExpressions(node, expression -> {
                        sourceMap.findLiteralCasts(expression);
                        return expression;
                    }));
        }
        LiteralBinder binder = views.isEmpty()
                ? LiteralBinder.createRecording(context.evaluationContext(), new HashMap<>())
                : expansion.getLiteralBinder();
        return new QueryPlan(binder.bindPlan(plan.root()), plan.outputs());
    }

    /** Returns the root and the fields of plan, with column ids that depend only on its shape. Each repeated call skips an id. */
    private static List<?> renumberColumns(QueryPlan plan) {
        ColumnRenamer renamer = ColumnRenamer.createForCopy(plan.root(), new ColumnAllocator());
        return List.of(
                renamer.renamePlan(plan.root()),
                plan.getFields().stream()
                        .map(field -> new Field(field.name(), renamer.renameExpression(field.value()), field.origin()))
                        .toList());
    }

    /** Equal calls in one select list return equal values, unless they are volatile. (unnest(a)).* is printed as one per field. */
    private static QueryPlan mergeRepeatedUnnests(QueryPlan plan) {
        Map<Column, Column> replacements = new HashMap<>();
        ColumnRenamer renamer = new ColumnRenamer(replacements);
        PlanNode root = PlanTraversal.rewriteBottomUp(plan.root(), original -> {
            PlanNode node = renamer.renameNode(original);
            if (!(node instanceof Unnest unnest)) {
                return node;
            }
            List<SetCall> calls = new ArrayList<>();
            Map<List<Expression>, Column> outputsByArguments = new HashMap<>();
            for (SetCall call : unnest.calls()) {
                Column earlierOutput = call.name().equals("unnest")
                                && call.arguments().stream().noneMatch(FunctionRegistry::isVolatile)
                        ? outputsByArguments.putIfAbsent(
                                call.arguments(), call.outputs().getFirst())
                        : null;
                if (earlierOutput == null) {
                    calls.add(call);
                } else {
                    replacements.put(call.outputs().getFirst(), earlierOutput);
                }
            }
            return new Unnest(unnest.input(), calls, unnest.ordinality());
        });
        return new QueryPlan(
                root,
                plan.outputs().stream()
                        .map(output -> new OutputColumn(
                                output.name(),
                                renamer.renameColumn(output.column()),
                                output.origin(),
                                output.untypedValue()))
                        .toList());
    }

    private boolean hasPlan(String candidate, QueryPlan expected) {
        try {
            QueryPlan plan = analyzeQuery(SqlParser.parseQuery(candidate), List.of());
            return renumberColumns(mergeRepeatedUnnests(plan)).equals(renumberColumns(mergeRepeatedUnnests(expected)));
        } catch (NyalaException _) {
            return false;
        }
    }
}
