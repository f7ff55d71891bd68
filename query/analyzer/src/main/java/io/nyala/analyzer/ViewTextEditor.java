package io.nyala.analyzer;

import static io.nyala.function.text.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.expression.ColumnNames;
import io.nyala.analyzer.scope.ColumnOrigin;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.SourceMap.RecordUse;
import io.nyala.analyzer.scope.SourceMap.RelationUse;
import io.nyala.analyzer.scope.SourceMap.RowFunction;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.function.expression.Expression;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.relation.Relation;
import io.nyala.parser.SourceToken;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.parser.ast.TableReference.Alias;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.parser.ast.TableReference.NamedRelation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Edits the stored text of a view, or of the condition of a policy, from what its analysis has put into a SourceMap. */
final class ViewTextEditor {
    enum Style {
        /** Replaces names where they are written. */
        RENAMED,
        /** Also lists the columns of each asterisk. */
        EXPANDED,
        /** Like EXPANDED, and qualifies each column of the table of a policy, which cannot have an alias. */
        QUALIFIED,
        /** Like EXPANDED, but gives each relation the known names as column aliases, which leave its whole row as it is. */
        ALIASED,
        /** ALIASED for the relations whose whole row is used, and WRAPPED for the others. */
        MIXED,
        /** Replaces each relation by a subquery with the columns that the text knows. No name can conflict. */
        WRAPPED;

        /** Whether the FROM clause provides the names that the text knows. */
        boolean keepsNames() {
            return this != RENAMED && this != EXPANDED && this != QUALIFIED;
        }
    }

    /** Replaces the text up to endIndex. */
    private record Edit(int endIndex, String replacement) {}

    private final AnalysisContext context;
    private final Predicate<Relation> isVisible;
    private final ViewExpansion expansion;
    private final SourceMap sourceMap;
    private final String text;
    private final Query query;
    private final List<SourceToken> tokens;
    private final Map<Integer, Integer> tokenIndexesByPosition = new HashMap<>();
    private final TreeMap<Integer, Edit> editsByStartIndex = new TreeMap<>();

    /** The select items that replace the asterisk of each "expression.*", by the token index of its dot. */
    private final Map<Integer, List<String>> expansionsByDotIndex = new TreeMap<>();

    private int unusedNameCount;

    /** The table in FROM, if the text is that of a policy. */
    private final @Nullable RelationUse policyTable;

    ViewTextEditor(
            AnalysisContext context,
            Predicate<Relation> isVisible,
            ViewExpansion expansion,
            SourceMap sourceMap,
            boolean isPolicy) {
        this.context = context;
        this.isVisible = isVisible;
        this.expansion = expansion;
        this.sourceMap = sourceMap;
        this.text = expansion.getQueryText();
        this.query = SqlParser.parseQuery(text);
        this.tokens = SourceToken.listTokens(text);
        this.policyTable = isPolicy ? sourceMap.relations.getFirst() : null;
        for (int index = 0; index < tokens.size(); index++) {
            tokenIndexesByPosition.put(tokens.get(index).position(), index);
        }
    }

    boolean hasWholeRowUse(RelationUse use) {
        return sourceMap.wholeRows.contains(use.rowFields());
    }

    String editText(Style style, boolean keepsLocalTimes) {
        editsByStartIndex.clear();
        expansionsByDotIndex.clear();
        sourceMap.literalCasts.forEach((position, casts) -> replaceTokens(
                getTokenIndex(position),
                1,
                SqlQuoting.quoteLiteral(
                        new ViewLiteral(casts, expansion.getLiteralBinder(), context.evaluationContext())
                                .formatValue(keepsLocalTimes))));
        sourceMap.relations.forEach(use -> editRelation(use, style));
        sourceMap.records.forEach(use -> editRecordUse(use, style));
        sourceMap.functions.forEach(use -> use.listReplacements(text, tokens)
                .forEach((index, replacement) -> replaceTokens(index, 1, replacement)));
        for (Star star : sourceMap.rowStars) {
            String name = star.qualifier().getLast();
            String qualifier = style.keepsNames() ? name : getCurrentQualifier(name);
            if (star.qualifier().size() > 1 || !qualifier.equals(name)) {
                replaceTokens(
                        getTokenIndex(star.position()), 2 * star.qualifier().size() - 1, quoteIdentifier(qualifier));
            }
        }
        if (style.keepsNames()) {
            sourceMap.changedSystemTables.forEach(use -> wrapRelation(
                    use.syntax(), use.schemaName() + "." + use.syntax().name().getName(), use.fields()));
        }
        sourceMap.columns.forEach((reference, field) -> editColumn(reference, field, style));
        if (style != Style.RENAMED) {
            sourceMap.stars.forEach((star, use) -> editStar(star, use, style));
        }
        expansionsByDotIndex.forEach((dotIndex, items) -> replaceTokens(
                dotIndex + 1,
                1,
                String.join(
                        ", "
                                + applyEdits(
                                        findItemStart(dotIndex),
                                        tokens.get(dotIndex).startIndex()) + ".",
                        items)));
        return applyEdits(0, text.length());
    }

    /** Returns the index in the text at which the select item that has the token at tokenIndex starts. */
    private int findItemStart(int tokenIndex) {
        int index = tokenIndex;
        for (int depth = 0; index > 0; index--) {
            String syntax = tokens.get(index - 1).syntax();
            if (depth == 0 && List.of(",", "select", "distinct", "all").contains(syntax)) {
                break;
            }
            depth += syntax.matches("[)\\]]") ? 1 : syntax.matches("[(\\[]") ? -1 : 0;
        }
        return tokens.get(index).startIndex();
    }

    private String applyEdits(int startIndex, int endIndex) {
        StringBuilder result = new StringBuilder();
        int copiedIndex = startIndex;
        for (Map.Entry<Integer, Edit> edit :
                editsByStartIndex.subMap(startIndex, true, endIndex, true).entrySet()) {
            result.append(text, copiedIndex, edit.getKey()).append(edit.getValue().replacement);
            copiedIndex = edit.getValue().endIndex;
        }
        return result.append(text, copiedIndex, endIndex).toString();
    }

    private void editRelation(RelationUse use, Style style) {
        QualifiedName written = use.syntax().name();
        Relation relation = use.relation();
        int firstIndex = getTokenIndex(written.position());
        int tokenCount = 2 * written.parts().size() - 1;
        String schemaName = context.snapshot().getSchemaName(relation);
        String qualifiedName = quoteIdentifier(schemaName) + "." + quoteIdentifier(relation.getName());
        if (style == Style.ALIASED || (style == Style.MIXED && hasWholeRowUse(use))) {
            aliasRelation(use, qualifiedName);
        } else if (style.keepsNames() && use.equals(policyTable)) {
            replaceTokens(
                    firstIndex,
                    tokenCount,
                    "%s WHERE (EXISTS (SELECT 1 FROM (SELECT %s) AS %s"
                            .formatted(qualifiedName, formatItems(use.fields()), quoteIdentifier(written.getName())));
            editsByStartIndex.put(text.length(), new Edit(text.length(), "))"));
        } else if (style.keepsNames()) {
            wrapRelation(use.syntax(), qualifiedName, use.fields());
        } else if (written.getQualifier() == null && isVisible.test(relation)) {
            if (!written.getName().equals(relation.getName())) {
                replaceTokens(firstIndex, tokenCount, quoteIdentifier(relation.getName()));
            }
        } else if (!schemaName.equals(written.getQualifier())
                || !written.getName().equals(relation.getName())) {
            replaceTokens(firstIndex, tokenCount, qualifiedName);
        }
    }

    private void aliasRelation(RelationUse use, String qualifiedName) {
        Alias alias = use.syntax().alias();
        QualifiedName written = use.syntax().name();
        List<String> writtenNames = alias == null ? List.of() : alias.columnNames();
        List<Expression> knownColumns = use.fields().stream().map(Field::value).toList();
        List<String> names = new ArrayList<>();
        for (Field field : use.rowFields()) {
            int index = knownColumns.indexOf(field.value());
            names.add(
                    index < 0
                            ? createUnusedName()
                            : index < writtenNames.size()
                                    ? writtenNames.get(index)
                                    : use.fields().get(index).name());
        }
        int firstIndex = getTokenIndex(written.position());
        int endIndex = alias == null
                ? firstIndex + 2 * written.parts().size() - 1
                : getTokenIndex(alias.position()) + (writtenNames.isEmpty() ? 1 : 2 * writtenNames.size() + 2);
        replaceTokens(
                firstIndex,
                endIndex - firstIndex,
                qualifiedName + " AS " + formatAlias(alias == null ? written.getName() : alias.name(), names));
    }

    /** Returns a name that neither the text nor its relations know, and that no earlier call has returned. */
    private String createUnusedName() {
        String name = "added_" + ++unusedNameCount;
        boolean isUsed = text.toLowerCase(Locale.ROOT).contains(name)
                || sourceMap.relations.stream()
                        .flatMap(use -> use.fields().stream())
                        .anyMatch(field -> field.name().equals(name));
        return isUsed ? createUnusedName() : name;
    }

    static String formatAlias(String name, List<String> columnNames) {
        return columnNames.stream()
                .map(SqlQuoting::quoteIdentifier)
                .collect(Collectors.joining(", ", quoteIdentifier(name) + " (", ")"));
    }

    /** A whole row has the current names of its relation, but a direct reference to it has the names of its FROM item. */
    private void editRecordUse(RecordUse use, Style style) {
        Map<String, String> names = new LinkedHashMap<>(use.currentNames());
        use.itemFields()
                .forEach((name, field) -> names.put(name, style.keepsNames() ? field.name() : getCurrentName(field)));
        String fieldName = use.syntax().fieldName();
        boolean isRenamed = use.itemFields().keySet().stream()
                .anyMatch(name -> (fieldName == null || fieldName.equals(name)) && !name.equals(names.get(name)));
        boolean dependsOnRow = use.itemFields().isEmpty() || fieldName == null;
        RowFunction function = sourceMap.findRowFunction(use).orElse(null);
        if (function != null) {
            if (use.isChanged() && !use.isOwnRow() && style.keepsNames()) {
                wrapRowFunction(function);
            }
        } else if (isRenamed || (dependsOnRow && use.isChanged() && (style != Style.WRAPPED || !use.isOwnRow()))) {
            editFieldAccess(use.syntax(), names);
        }
    }

    /** @param names the name to print for each field that the text knows */
    private void editFieldAccess(FieldAccess access, Map<String, String> names) {
        String fieldName = access.fieldName();
        int dotIndex = getTokenIndex(access.position());
        if (fieldName != null) {
            String name = quoteIdentifier(requireNonNull(names.get(fieldName)));
            replaceTokens(dotIndex + 1, 1, name);
            sourceMap.derivedNames.forEach((endPosition, itemName) -> {
                if (itemName.equals(fieldName)) {
                    int endIndex = tokens.get(getTokenIndex(endPosition) - 1).endIndex();
                    editsByStartIndex.put(endIndex, new Edit(endIndex, " AS " + quoteIdentifier(itemName)));
                }
            });
            return;
        }
        List<String> items = listFieldItems(names);
        if (access.row() instanceof ColumnReference row) {
            String prefix =
                    row.parts().stream().map(SqlQuoting::quoteIdentifier).collect(Collectors.joining(".", ", (", ")."));
            replaceTokens(dotIndex + 1, 1, String.join(prefix, items));
        } else if (tokens.get(dotIndex).syntax().equals(".")) {
            expansionsByDotIndex.put(dotIndex, items);
        }
    }

    private static List<String> listFieldItems(Map<String, String> currentNames) {
        return currentNames.entrySet().stream()
                .map(entry -> quoteIdentifier(entry.getValue()) + " AS " + quoteIdentifier(entry.getKey()))
                .toList();
    }

    /** Replaces function by a subquery with the columns that the text knows. */
    private void wrapRowFunction(RowFunction function) {
        FunctionTable syntax = function.syntax();
        SqlExpression call = syntax.calls().getFirst();
        int firstIndex = getTokenIndex(call.position());
        int lastIndex = findClosingParenthesis(firstIndex);
        // Only in ROWS FROM is a call both preceded by a parenthesis and followed by no join.
        if (tokens.get(firstIndex - 1).syntax().equals("(")
                && List.of(",", ")").contains(tokens.get(lastIndex + 1).syntax())) {
            firstIndex -= 3;
            lastIndex = findClosingParenthesis(firstIndex);
        }
        RowFunctionColumns columns = new RowFunctionColumns(function, sourceMap);
        int startIndex = tokens.get(firstIndex).startIndex();
        String keyword = tokens.get(firstIndex - 1).syntax().equals("lateral") ? "" : "LATERAL ";
        editsByStartIndex.put(
                startIndex, new Edit(startIndex, keyword + "(SELECT " + columns.formatItems() + " FROM "));
        int endIndex = tokens.get(lastIndex + (syntax.hasOrdinality() ? 2 : 0)).endIndex();
        String name = ColumnNames.deriveName(call, Expression.Literal.TRUE);
        editsByStartIndex.put(
                endIndex,
                new Edit(
                        endIndex,
                        " AS " + formatAlias(name, columns.getAliases()) + ")"
                                + (syntax.alias() == null ? " AS " + quoteIdentifier(name) : "")));
    }

    /** Returns the index of the token that closes the first parenthesis after the token at firstIndex. */
    private int findClosingParenthesis(int firstIndex) {
        int index = firstIndex;
        for (int depth = 0; depth > 0 || !tokens.get(index).syntax().equals(")"); ) {
            String syntax = tokens.get(++index).syntax();
            depth += syntax.equals("(") ? 1 : syntax.equals(")") ? -1 : 0;
        }
        return index;
    }

    private void wrapRelation(NamedRelation syntax, String qualifiedName, List<Field> fields) {
        QualifiedName written = syntax.name();
        int firstIndex = getTokenIndex(written.position());
        String subquery = "(SELECT " + formatItems(fields) + " FROM " + qualifiedName + ")";
        String keyword = tokens.get(firstIndex - 1).syntax();
        int keywordCount = keyword.equals("table") || keyword.equals("only") ? 1 : 0;
        replaceTokens(
                firstIndex - keywordCount,
                2 * written.parts().size() - 1 + keywordCount,
                (keyword.equals("table") ? "SELECT * FROM " : "")
                        + subquery
                        + (syntax.alias() == null ? " AS " + quoteIdentifier(written.getName()) : ""));
    }

    /** Returns a select list that gives the current columns the names of fields. */
    private String formatItems(List<Field> fields) {
        return fields.stream()
                .map(field -> addAlias(quoteIdentifier(getCurrentName(field)), field))
                .collect(Collectors.joining(", "));
    }

    private void editColumn(ColumnReference reference, Field field, Style style) {
        List<String> parts = reference.parts();
        if (style == Style.QUALIFIED
                && policyTable != null
                && policyTable.fields().contains(field)) {
            replaceTokens(
                    getTokenIndex(reference.position()),
                    2 * parts.size() - 1,
                    formatColumn(policyTable.syntax().name().getName(), field, style));
            return;
        }
        if (style == Style.QUALIFIED
                && policyTable != null
                && field.origin() == null
                && hasWholeRowUse(policyTable)
                && parts.equals(List.of(policyTable.syntax().name().getName()))) {
            replaceTokens(
                    getTokenIndex(reference.position()),
                    1,
                    quoteIdentifier(policyTable.relation().getName()) + ".*");
            return;
        }
        String qualifier = parts.size() > 1 ? parts.get(parts.size() - 2) : "";
        String name = formatColumn(qualifier, field, style);
        boolean isChanged = style.keepsNames()
                ? parts.size() > 2
                : !getCurrentName(field).equals(field.name())
                        || !getCurrentQualifier(qualifier).equals(qualifier)
                        || parts.size() > 2;
        if (isChanged) {
            replaceTokens(
                    getTokenIndex(reference.position()),
                    2 * parts.size() - 1,
                    !style.keepsNames() && isResultItem(reference) ? addAlias(name, field) : name);
        }
    }

    private void editStar(Star star, SourceMap.StarUse use, Style style) {
        Integer firstIndex = tokenIndexesByPosition.get(star.position());
        int tokenCount = 2 * star.qualifier().size() + 1;
        if (firstIndex == null
                || !tokens.get(firstIndex + tokenCount - 1).syntax().equals("*")
                || (style == Style.WRAPPED && star.qualifier().size() < 2)) {
            return;
        }
        List<String> items = new ArrayList<>();
        for (Field field : use.fields()) {
            String name = formatColumn(use.qualifiers().get(items.size()), field, style);
            items.add(!style.keepsNames() && isResultItem(star) ? addAlias(name, field) : name);
        }
        if (!star.excludedColumns().isEmpty()) {
            ColumnReference last = star.excludedColumns().getLast();
            boolean hasParentheses =
                    tokens.get(firstIndex + tokenCount + 1).syntax().equals("(");
            tokenCount =
                    getTokenIndex(last.position()) + 2 * last.parts().size() - (hasParentheses ? 0 : 1) - firstIndex;
        }
        replaceTokens(firstIndex, tokenCount, String.join(", ", items));
    }

    private String formatColumn(String qualifier, Field field, Style style) {
        boolean keepsNames = style.keepsNames();
        return (qualifier.isEmpty()
                        ? ""
                        : quoteIdentifier(keepsNames ? qualifier : getCurrentQualifier(qualifier)) + ".")
                + quoteIdentifier(keepsNames ? field.name() : getCurrentName(field));
    }

    private String addAlias(String expression, Field field) {
        return getCurrentName(field).equals(field.name())
                ? expression
                : expression + " AS " + quoteIdentifier(field.name());
    }

    /** Whether expression is a select item without an alias that names a result column. */
    private boolean isResultItem(SqlExpression expression) {
        Query.Body body = query.body();
        while (body instanceof Query.SetOperation operation) {
            body = operation.left().body();
        }
        return body instanceof Query.SelectBlock select
                && select.items().stream()
                        .anyMatch(item ->
                                item.alias() == null && item.expression().equals(expression));
    }

    private String getCurrentQualifier(String qualifier) {
        return sourceMap.relations.stream()
                .filter(use -> use.syntax().alias() == null
                        && use.syntax().name().getName().equals(qualifier))
                .map(use -> use.relation().getName())
                .findFirst()
                .orElse(qualifier);
    }

    /** Returns the current name of the column that field is named after, or the name of field if it is an alias. */
    private String getCurrentName(Field field) {
        ColumnOrigin origin = field.origin();
        for (RelationUse use : sourceMap.relations) {
            if (origin != null
                    && use.fields().stream()
                            .anyMatch(own ->
                                    origin.equals(own.origin()) && own.name().equals(field.name()))) {
                return use.relation().getColumns().stream()
                        .filter(column -> column.id() == origin.columnId())
                        .findFirst()
                        .orElseThrow()
                        .name();
            }
        }
        return field.name();
    }

    private int getTokenIndex(int position) {
        return requireNonNull(tokenIndexesByPosition.get(position));
    }

    private void replaceTokens(int firstIndex, int tokenCount, String replacement) {
        editsByStartIndex.put(
                tokens.get(firstIndex).startIndex(),
                new Edit(tokens.get(firstIndex + tokenCount - 1).endIndex(), replacement));
    }
}
