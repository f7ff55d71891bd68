package io.nyala.parser;

import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses the statements of external tables and schemas. */
final class ExternalParser {
    private ExternalParser() {}

    static boolean isAtStatement(TokenStream tokens) {
        return tokens.isAtSequence("create", "external")
                || tokens.isAtSequence("alter", "external")
                || tokens.isAtSequence("refresh", "table")
                || tokens.isAtSequence("refresh", "schema");
    }

    static Statement.External parseStatement(TokenStream tokens) {
        if (tokens.acceptSequence("refresh", "schema")) {
            return new Statement.External.RefreshSchema(tokens.readIdentifier());
        } else if (tokens.acceptSequence("refresh", "table")) {
            return new Statement.External.RefreshTable(tokens.readQualifiedName(), tokens.acceptToken("full"));
        } else if (tokens.acceptSequence("alter", "external")) {
            tokens.expectTokens("table");
            QualifiedName name = tokens.readQualifiedName();
            tokens.expectTokens("set");
            return tokens.acceptToken("location")
                    ? new Statement.External.AlterTable(name, tokens.readText(Token.Kind.STRING), Map.of())
                    : new Statement.External.AlterTable(name, null, parseOptions(tokens));
        }
        tokens.expectTokens("create", "external");
        boolean isTable = tokens.expectAny("table", "schema").equals("table");
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        return isTable ? parseCreateTable(tokens, ifNotExists) : parseCreateSchema(tokens, ifNotExists);
    }

    private static Statement.External parseCreateTable(TokenStream tokens, boolean ifNotExists) {
        QualifiedName name = tokens.readQualifiedName();
        List<Statement.ColumnDefinition> columns =
                tokens.isAt("(") ? tokens.parseParenthesizedList(DefinitionParser::parseColumn) : List.of();
        List<String> partitionColumns = null;
        if (tokens.acceptSequence("partitioned", "by")) {
            partitionColumns = tokens.acceptSequence("(", ")")
                    ? List.of()
                    : tokens.parseParenthesizedList(TokenStream::readIdentifier);
        }
        return new Statement.External.CreateTable(
                name,
                ifNotExists,
                columns,
                columns.isEmpty(),
                partitionColumns,
                parseSource(tokens),
                parseWithOptions(tokens));
    }

    static Map<String, String> parseSource(TokenStream tokens) {
        if (!tokens.acceptSequence("stored", "as")) {
            throw tokens.createSyntaxError()
                    .withHint("Add STORED AS PARQUET LOCATION 'url', or write CREATE TABLE name FROM FILES 'path'.");
        }
        String format = tokens.readLabel();
        if (!format.equals("parquet") && !format.equals("iceberg")) {
            throw tokens.createUnsupportedError("STORED AS " + format.toUpperCase(Locale.ROOT))
                    .withHint("Use PARQUET or ICEBERG.");
        }
        Map<String, String> source = new HashMap<>(Map.of("format", format));
        for (String keyword : format.equals("iceberg") && tokens.isAt("catalog")
                ? List.of("catalog", "namespace", "table")
                : List.of("location")) {
            tokens.expectTokens(keyword);
            source.put(
                    keyword, keyword.equals("catalog") ? tokens.readIdentifier() : tokens.readText(Token.Kind.STRING));
        }
        return source;
    }

    private static Statement.External parseCreateSchema(TokenStream tokens, boolean ifNotExists) {
        String name = tokens.readIdentifier();
        tokens.expectTokens("from", "iceberg", "catalog");
        String catalogName = tokens.readIdentifier();
        tokens.expectTokens("namespace");
        return new Statement.External.CreateSchema(
                name, ifNotExists, catalogName, tokens.readText(Token.Kind.STRING), parseWithOptions(tokens));
    }

    static Map<String, String> parseWithOptions(TokenStream tokens) {
        return tokens.acceptToken("with") ? parseOptions(tokens) : Map.of();
    }

    private static Map<String, String> parseOptions(TokenStream tokens) {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expectTokens("(");
        do {
            CopyParser.putOption(
                    tokens,
                    options,
                    tokens.readLabel(),
                    tokens.acceptToken("=") ? SessionParser.parseSettingValue(tokens) : "true");
        } while (tokens.acceptToken(","));
        tokens.expectTokens(")");
        return options;
    }
}
