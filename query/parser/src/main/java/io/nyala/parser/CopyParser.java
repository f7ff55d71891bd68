package io.nyala.parser;

import io.nyala.common.NameLists;
import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses COPY, with both syntaxes of its options. */
final class CopyParser {
    private CopyParser() {}

    static Statement parseCopy(TokenStream tokens) {
        tokens.expectTokens("copy");
        if (tokens.isAt("(")) {
            Query query = QueryParser.parseParenthesizedQuery(tokens);
            tokens.expectTokens("to");
            return new Statement.CopyTo(query, parseEndpointAndOptions(tokens));
        }
        QualifiedName table = tokens.readQualifiedName();
        List<String> columnNames = tokens.readOptionalColumnNames();
        return tokens.expectAny("from", "to").equals("from")
                ? new Statement.CopyFrom(table, columnNames, parseEndpointAndOptions(tokens))
                : new Statement.CopyTo(
                        SelectParser.createTableQuery(table, columnNames), parseEndpointAndOptions(tokens));
    }

    private static Map<String, String> parseEndpointAndOptions(TokenStream tokens) {
        if (tokens.isAt(Kind.STRING) || tokens.isAt("program")) {
            throw tokens.createUnsupportedError("COPY with a file or program on the server")
                    .withHint("Use STDIN or STDOUT, psql's \\copy, or nyala load.");
        }
        tokens.expectAny("stdin", "stdout");
        tokens.acceptToken("with");
        Map<String, String> options = tokens.isAt("(") ? parseOptionList(tokens) : parseLegacyOptions(tokens);
        tokens.rejectFeature("WHERE in COPY", "where");
        return options;
    }

    /** Parses (name [value], ...), which EXPLAIN and VACUUM use too. */
    static Map<String, String> parseOptionList(TokenStream tokens) {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expectTokens("(");
        do {
            putOption(tokens, options, tokens.readLabel(), parseOptionValue(tokens));
        } while (tokens.acceptToken(","));
        tokens.expectTokens(")");
        return options;
    }

    private static String parseOptionValue(TokenStream tokens) {
        if (tokens.isAt(",") || tokens.isAt(")")) {
            return "true";
        } else if (tokens.acceptToken("(")) {
            String columnNames = parseColumnNames(tokens);
            tokens.expectTokens(")");
            return columnNames;
        }
        return tokens.acceptToken("*") ? "*" : SessionParser.parseSettingValue(tokens);
    }

    private static Map<String, String> parseLegacyOptions(TokenStream tokens) {
        Map<String, String> options = new LinkedHashMap<>();
        while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
            String keyword = tokens.expectAny(
                    "binary", "csv", "header", "freeze", "force", "delimiter", "null", "quote", "escape", "encoding");
            switch (keyword) {
                case "binary", "csv" -> putOption(tokens, options, "format", keyword);
                case "header", "freeze" -> putOption(tokens, options, keyword, "true");
                case "force" -> {
                    String name = tokens.acceptSequence("not", "null") ? "not_null" : tokens.expectAny("quote", "null");
                    putOption(tokens, options, "force_" + name, parseColumnNames(tokens));
                }
                default -> {
                    tokens.acceptToken("as");
                    putOption(tokens, options, keyword, tokens.readText(Kind.STRING));
                }
            }
        }
        return options;
    }

    private static String parseColumnNames(TokenStream tokens) {
        if (tokens.acceptToken("*")) {
            return "*";
        }
        return String.join(
                ",",
                tokens.parseList(_ -> tokens.isAt(Kind.STRING)
                        ? tokens.readText(Kind.STRING)
                        : NameLists.escapeName(SessionParser.parseSettingValue(tokens))));
    }

    static void putOption(TokenStream tokens, Map<String, String> options, String name, String value) {
        if (options.put(name, value) != null) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "option \"" + name + "\" is specified more than once");
        }
    }
}
