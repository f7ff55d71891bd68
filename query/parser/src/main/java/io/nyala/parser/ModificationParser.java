package io.nyala.parser;

import static io.nyala.parser.ExpressionParser.parseExpression;

import io.nyala.common.SqlState;
import io.nyala.parser.QueryParser.WithClause;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.RowAction;
import io.nyala.parser.ast.RowAction.Assignment;
import io.nyala.parser.ast.RowAction.Match;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.NamedRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses DELETE, UPDATE and MERGE. */
final class ModificationParser {
    private ModificationParser() {}

    /** @param keyword the first word of the statement, which has been read */
    static Statement parseModification(TokenStream tokens, WithClause with, String keyword) {
        if (!keyword.equals("update")) {
            tokens.expectTokens(keyword.equals("delete") ? "from" : "into");
        }
        NamedRelation target = parseTarget(tokens);
        String command = keyword.toUpperCase(Locale.ROOT);
        List<TableReference> sources;
        SqlExpression condition;
        List<RowAction> actions;
        if (keyword.equals("merge")) {
            tokens.expectTokens("using");
            sources = List.of(FromParser.parseTableReference(tokens));
            tokens.expectTokens("on");
            condition = parseExpression(tokens);
            actions = parseWhenClauses(tokens);
        } else {
            boolean isUpdate = keyword.equals("update");
            actions = List.of(new RowAction(
                    Match.MATCHED,
                    null,
                    RowAction.Kind.valueOf(command),
                    isUpdate ? parseSetClause(tokens) : List.of()));
            sources = tokens.acceptToken(isUpdate ? "from" : "using")
                    ? tokens.parseList(FromParser::parseTableReference)
                    : List.of();
            tokens.checkLimit(sources.size(), ParserLimits.MAX_CHAIN_LENGTH, "joined tables");
            if (tokens.isAtSequence("where", "current", "of")) {
                throw tokens.createUnsupportedError("WHERE CURRENT OF");
            }
            condition = tokens.acceptToken("where") ? parseExpression(tokens) : null;
        }
        return new Statement.ModifyRows(
                command,
                with.tables(),
                with.isRecursive(),
                target,
                sources,
                condition,
                actions,
                parseReturning(tokens),
                null);
    }

    /** Parses what follows ON CONFLICT. */
    static Statement parseUpsert(
            TokenStream tokens, WithClause with, Statement.Insert insert, TableReference.@Nullable Alias alias) {
        List<String> keyColumnNames = tokens.readOptionalColumnNames();
        String constraintName =
                keyColumnNames.isEmpty() && tokens.acceptSequence("on", "constraint") ? tokens.readIdentifier() : null;
        tokens.rejectFeature("an index predicate in ON CONFLICT", "where");
        tokens.expectTokens("do");
        List<RowAction> actions = new ArrayList<>();
        if (tokens.expectAny("nothing", "update").equals("update")) {
            if (keyColumnNames.isEmpty() && constraintName == null) {
                throw tokens.createError(
                                SqlState.SYNTAX_ERROR,
                                "ON CONFLICT DO UPDATE requires inference specification or constraint name")
                        .withHint("For example, ON CONFLICT (column_name).");
            }
            List<Assignment> assignments = parseSetClause(tokens);
            actions.add(new RowAction(
                    Match.MATCHED,
                    tokens.acceptToken("where") ? parseExpression(tokens) : null,
                    RowAction.Kind.UPDATE,
                    assignments));
        }
        actions.add(new RowAction(Match.NOT_MATCHED_BY_TARGET, null, RowAction.Kind.INSERT, List.of()));
        return new Statement.ModifyRows(
                "INSERT",
                with.tables(),
                with.isRecursive(),
                new NamedRelation(insert.table(), alias),
                List.of(),
                null,
                actions,
                parseReturning(tokens),
                new Statement.Upsert(insert, keyColumnNames, constraintName));
    }

    private static List<Query.SelectItem> parseReturning(TokenStream tokens) {
        return tokens.acceptToken("returning") ? tokens.parseList(SelectParser::parseItem) : List.of();
    }

    private static NamedRelation parseTarget(TokenStream tokens) {
        tokens.acceptToken("only");
        QualifiedName name = tokens.readQualifiedName();
        tokens.acceptToken("*");
        boolean hasAlias = tokens.acceptToken("as") || (tokens.peekToken().isIdentifier() && !tokens.isAt("set"));
        int position = tokens.getPosition();
        return new NamedRelation(
                name, hasAlias ? new TableReference.Alias(tokens.readIdentifier(), List.of(), position) : null);
    }

    private static List<Assignment> parseSetClause(TokenStream tokens) {
        tokens.expectTokens("set");
        return tokens.parseList(ModificationParser::parseAssignment);
    }

    private static Assignment parseAssignment(TokenStream tokens) {
        int position = tokens.getPosition();
        boolean isList = tokens.isAt("(");
        List<String> names = isList
                ? tokens.parseParenthesizedList(ModificationParser::parseColumnName)
                : List.of(parseColumnName(tokens));
        tokens.expectTokens("=");
        SqlExpression value = parseExpression(tokens);
        if (isList && value instanceof SqlExpression.RowConstructor row) {
            return new Assignment(names, row.fields(), false, position);
        } else if (isList && !(value instanceof SqlExpression.ScalarSubquery)) {
            throw tokens.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression");
        }
        return new Assignment(names, List.of(value), isList, position);
    }

    private static String parseColumnName(TokenStream tokens) {
        String name = tokens.readIdentifier();
        if (tokens.isAt(".") || tokens.isAt("[")) {
            throw tokens.createUnsupportedError("an assignment to a field or an array element")
                    .withHint("Assign the whole column, and do not qualify its name with the table's.");
        }
        return name;
    }

    private static List<RowAction> parseWhenClauses(TokenStream tokens) {
        List<RowAction> actions = new ArrayList<>();
        do {
            tokens.expectTokens("when");
            Match match = parseMatch(tokens);
            if (actions.stream().anyMatch(action -> action.match() == match && action.condition() == null)) {
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR, "unreachable WHEN clause specified after unconditional WHEN clause");
            }
            SqlExpression condition = tokens.acceptToken("and") ? parseExpression(tokens) : null;
            tokens.expectTokens("then");
            RowAction.Kind kind = parseActionKind(tokens, match);
            actions.add(new RowAction(
                    match,
                    condition,
                    kind,
                    switch (kind) {
                        case INSERT -> List.of(parseInsertedValues(tokens));
                        case UPDATE -> parseSetClause(tokens);
                        case DELETE, NOTHING -> List.of();
                    }));
            tokens.checkLimit(actions.size(), ParserLimits.MAX_CHAIN_LENGTH, "WHEN clauses");
        } while (tokens.isAt("when"));
        return actions;
    }

    private static Match parseMatch(TokenStream tokens) {
        if (tokens.acceptToken("matched")) {
            return Match.MATCHED;
        }
        tokens.expectTokens("not", "matched");
        return tokens.acceptToken("by") && tokens.expectAny("source", "target").equals("source")
                ? Match.NOT_MATCHED_BY_SOURCE
                : Match.NOT_MATCHED_BY_TARGET;
    }

    private static RowAction.Kind parseActionKind(TokenStream tokens, Match match) {
        if (tokens.acceptSequence("do", "nothing")) {
            return RowAction.Kind.NOTHING;
        }
        String keyword = match == Match.NOT_MATCHED_BY_TARGET
                ? tokens.expectAny("insert")
                : tokens.expectAny("update", "delete");
        return RowAction.Kind.valueOf(keyword.toUpperCase(Locale.ROOT));
    }

    private static Assignment parseInsertedValues(TokenStream tokens) {
        int position = tokens.getPosition();
        if (tokens.acceptSequence("default", "values")) {
            return new Assignment(List.of(), List.of(), false, position);
        }
        List<String> names =
                tokens.isAt("(") ? tokens.parseParenthesizedList(ModificationParser::parseColumnName) : List.of();
        tokens.rejectFeature("OVERRIDING", "overriding");
        tokens.expectTokens("values");
        return new Assignment(names, tokens.parseParenthesizedList(ExpressionParser::parseExpression), false, position);
    }
}
