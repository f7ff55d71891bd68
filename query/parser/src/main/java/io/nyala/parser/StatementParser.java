package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.QueryParser.WithClause;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.ValuesList;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Selects a statement's parser by its first keyword, and parses the statements that wrap a query. */
final class StatementParser {
    private static final Set<String> FALSE_OPTION_VALUES = Set.of("false", "off", "0");
    private static final Set<String> EXPLAIN_OPTIONS = Set.of(
            "analyze", "analyse", "verbose", "costs", "buffers", "timing", "summary", "settings", "wal", "format");

    private StatementParser() {}

    static ParsedStatement parseStatementWithText(TokenStream tokens) {
        Token firstToken = tokens.peekToken();
        Statement statement = parseStatement(tokens);
        return new ParsedStatement(statement, tokens.getTextFrom(firstToken), tokens.takeParameterCount());
    }

    private static Statement parseStatement(TokenStream tokens) {
        if (ExternalParser.isAtStatement(tokens)) {
            return ExternalParser.parseStatement(tokens);
        } else if (FunctionParser.isAtStatement(tokens)) {
            return FunctionParser.parseStatement(tokens);
        }
        if (ResourceGroupParser.isAtStatement(tokens)) {
            return ResourceGroupParser.parseStatement(tokens);
        }
        String keyword = tokens.peekSyntax();
        return switch (keyword) {
            case "select", "values", "table", "with", "(", "insert", "update", "delete", "merge" ->
                parseQueryOrWrite(tokens);
            case "explain" -> parseExplain(tokens);
            case "copy" -> CopyParser.parseCopy(tokens);
            case "create" -> DefinitionParser.parseCreate(tokens);
            case "drop" -> DefinitionParser.parseDrop(tokens);
            case "undrop" -> {
                tokens.expectTokens("undrop", "table");
                yield new Statement.UndropTable(tokens.readQualifiedName());
            }
            case "truncate" -> DefinitionParser.parseTruncate(tokens);
            case "alter" -> AlterParser.parseAlter(tokens);
            case "grant", "revoke" -> RoleParser.parseGrantOrRevoke(tokens);
            case "set" -> SessionParser.parseSet(tokens);
            case "reset" -> SessionParser.parseReset(tokens);
            case "show" -> SessionParser.parseShow(tokens);
            case "describe", "desc" -> SessionParser.parseDescribe(tokens);
            case "discard" -> SessionParser.parseDiscard(tokens);
            case "unlisten" -> SessionParser.parseUnlisten(tokens);
            case "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release" ->
                TransactionParser.parseTransactionStatement(tokens);
            case "declare" -> CursorParser.parseDeclare(tokens);
            case "fetch", "move" -> CursorParser.parseFetch(tokens);
            case "close" -> CursorParser.parseClose(tokens);
            case "prepare" -> parsePrepare(tokens);
            case "execute" -> parseExecute(tokens);
            case "deallocate" -> parseDeallocate(tokens);
            case "analyze", "analyse", "vacuum" -> parseMaintenance(tokens);
            case "call" -> parseCall(tokens);

            case "comment" -> DefinitionParser.parseComment(tokens);
            case "lock" -> DefinitionParser.parseLock(tokens);
            case "refresh" -> MaterializedViewParser.parseRefresh(tokens);
            case "do", "listen", "notify", "reindex", "cluster", "checkpoint" ->
                throw tokens.createUnsupportedError(keyword.toUpperCase(Locale.ROOT));
            default -> throw tokens.createSyntaxError();
        };
    }

    private static Statement parseQueryOrWrite(TokenStream tokens) {
        WithClause withClause = QueryParser.parseWithClause(tokens);
        String keyword = tokens.acceptAny("delete", "update", "merge");
        if (keyword != null) {
            return ModificationParser.parseModification(tokens, withClause, keyword);
        }
        if (!tokens.acceptToken("insert")) {
            return tokens.getIntoClause().parseStatement(tokens, withClause);
        }
        boolean isOverwrite = tokens.expectAny("into", "overwrite").equals("overwrite");
        if (isOverwrite) {
            tokens.acceptToken("into");
        }
        tokens.acceptToken("table");
        QualifiedName table = tokens.readQualifiedName();
        TableReference.Alias alias = tokens.acceptToken("as")
                ? new TableReference.Alias(tokens.readIdentifier(), List.of(), table.position())
                : null;
        List<Statement.PartitionValue> partitionValues = parsePartitionClause(tokens);
        boolean hasColumns = tokens.isAt("(")
                && tokens.peekToken(1).isIdentifier()
                && !tokens.peekToken(2).getSyntax().equals("(");
        List<String> columnNames = hasColumns ? tokens.readOptionalColumnNames() : List.of();
        if (partitionValues.isEmpty()) {
            partitionValues = parsePartitionClause(tokens);
        }
        Query source;
        if (!hasColumns && tokens.acceptSequence("default", "values")) {
            source = new Query(new ValuesList(List.of(List.of()), table.position()));
        } else {
            source = withClause.tables().isEmpty()
                    ? QueryParser.parseQuery(tokens)
                    : QueryParser.parseQueryAfter(tokens, withClause);
        }
        Statement.Insert insert = new Statement.Insert(table, columnNames, partitionValues, source, isOverwrite);
        if (!isOverwrite && tokens.acceptSequence("on", "conflict")) {
            return ModificationParser.parseUpsert(tokens, withClause, insert, alias);
        }
        tokens.rejectFeature("RETURNING", "returning");
        return insert;
    }

    private static List<Statement.PartitionValue> parsePartitionClause(TokenStream tokens) {
        return !tokens.acceptToken("partition")
                ? List.of()
                : tokens.parseParenthesizedList(_ -> {
                    int position = tokens.getPosition();
                    return new Statement.PartitionValue(
                            tokens.readIdentifier(),
                            tokens.acceptToken("=") ? ExpressionParser.parseExpression(tokens) : null,
                            position);
                });
    }

    private static Statement parseExplain(TokenStream tokens) {
        tokens.expectTokens("explain");
        boolean isAnalyze = tokens.acceptAny("analyze", "analyse") != null;
        boolean isVerbose = tokens.acceptToken("verbose");
        boolean isJson = false;
        String firstOption = tokens.peekToken(1).getSyntax();
        if (tokens.isAt("(") && EXPLAIN_OPTIONS.contains(firstOption)) {
            Map<String, String> options = CopyParser.parseOptionList(tokens);
            for (String name : options.keySet()) {
                if (!EXPLAIN_OPTIONS.contains(name)) {
                    throw tokens.createError(SqlState.SYNTAX_ERROR, "unrecognized EXPLAIN option \"" + name + "\"");
                }
            }
            isJson = "json".equalsIgnoreCase(options.get("format"));
            if (!isJson && !options.getOrDefault("format", "text").equalsIgnoreCase("text")) {
                throw tokens.createUnsupportedError("EXPLAIN format " + options.get("format"));
            }
            isAnalyze = isOptionEnabled(options, "analyze") || isOptionEnabled(options, "analyse");
            isVerbose = isOptionEnabled(options, "verbose");
        }
        Token firstToken = tokens.peekToken();
        Statement statement = switch (firstToken.getSyntax()) {
            case "create" -> DefinitionParser.parseCreate(tokens);
            case "execute" -> parseExecute(tokens);
            default -> parseQueryOrWrite(tokens);
        };
        if (firstToken.getSyntax().equals("create") && !(statement instanceof Statement.CreateTableAs)) {
            throw tokens.createSyntaxError(firstToken);
        }
        return new Statement.Explain(statement, isAnalyze, isVerbose, isJson);
    }

    private static boolean isOptionEnabled(Map<String, String> options, String name) {
        return !FALSE_OPTION_VALUES.contains(options.getOrDefault(name, "false").toLowerCase(Locale.ROOT));
    }

    private static Statement parsePrepare(TokenStream tokens) {
        tokens.expectTokens("prepare");
        if (tokens.isAt("transaction") && tokens.peekToken(1).kind() == Kind.STRING) {
            throw tokens.createUnsupportedError("two-phase commit");
        }
        String name = tokens.readIdentifier();
        List<TypeName> types = tokens.isAt("(") ? tokens.parseParenthesizedList(TypeParser::parseType) : List.of();
        tokens.expectTokens("as");
        Token firstToken = tokens.peekToken();
        Statement statement = parseQueryOrWrite(tokens);
        return new Statement.Prepare(
                name,
                types,
                new ParsedStatement(statement, tokens.getTextFrom(firstToken), tokens.takeParameterCount()));
    }

    private static Statement parseExecute(TokenStream tokens) {
        tokens.expectTokens("execute");
        return new Statement.Execute(
                tokens.readIdentifier(),
                tokens.isAt("(") ? tokens.parseParenthesizedList(ExpressionParser::parseExpression) : List.of());
    }

    private static Statement parseDeallocate(TokenStream tokens) {
        tokens.expectTokens("deallocate");
        tokens.acceptToken("prepare");
        return new Statement.Deallocate(tokens.acceptToken("all") ? null : tokens.readIdentifier());
    }

    private static Statement parseMaintenance(TokenStream tokens) {
        String command = tokens.readToken().text().equals("vacuum") ? "VACUUM" : "ANALYZE";
        boolean isFull = tokens.isAt("(")
                ? !Set.of("false", "off", "0")
                        .contains(CopyParser.parseOptionList(tokens).getOrDefault("full", "off"))
                : tokens.acceptToken("full");
        for (String option : List.of("freeze", "verbose", "analyze")) {
            tokens.acceptToken(option);
        }
        return new Statement.Maintenance(
                command,
                isFull,
                tokens.isAtStatementEnd() ? List.of() : tokens.parseList(StatementParser::parseMaintainedTable));
    }

    private static QualifiedName parseMaintainedTable(TokenStream tokens) {
        QualifiedName table = tokens.readQualifiedName();
        tokens.readOptionalColumnNames();
        return table;
    }

    private static Statement parseCall(TokenStream tokens) {
        tokens.expectTokens("call");
        QualifiedName name = tokens.readQualifiedName();
        tokens.expectTokens("(");
        return new Statement.CallProcedure(name, PrimaryParser.parseExpressionsUntil(tokens, ")"));
    }
}
