package io.nyala.parser;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.ColumnDefinition;
import io.nyala.parser.ast.Statement.CommitAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses one CREATE TABLE, from the token after CREATE [TEMPORARY]. */
final class CreateTableParser {
    private final TokenStream tokens;
    private final boolean ifNotExists;
    private final QualifiedName name;
    private List<String> partitionColumns = List.of();
    private List<String> sortColumns = List.of();
    private List<ColumnDefinition> nestedColumns = List.of();
    private final List<AlterAction> actions = new ArrayList<>();
    private @Nullable CommitAction commitAction;

    CreateTableParser(TokenStream tokens, boolean isTemporary) {
        this.tokens = tokens;
        tokens.acceptToken("unlogged");
        tokens.expectTokens("table");
        ifNotExists = tokens.acceptSequence("if", "not", "exists");
        name = isTemporary ? tokens.readQualifiedName().toTemporary() : tokens.readQualifiedName();
    }

    private CreateTableParser(TokenStream tokens, QualifiedName name) {
        this.tokens = tokens;
        this.name = name;
        ifNotExists = false;
    }

    record Layout(List<String> partitionColumns, List<String> sortColumns) {}

    /** Parses the clauses between the columns and the query of the materialized view with name. */
    static Layout parseLayout(TokenStream tokens, QualifiedName name) {
        CreateTableParser parser = new CreateTableParser(tokens, name);
        parser.parseClauses();
        if (!parser.actions.isEmpty() || !parser.nestedColumns.isEmpty() || parser.commitAction != null) {
            throw tokens.createUnsupportedError("a storage option other than partitioned_by and sort_by");
        }
        return new Layout(parser.partitionColumns, parser.sortColumns);
    }

    Statement parseStatement() {
        Statement creation = tokens.acceptSequence("(", "like") ? parseLike() : parseDefinition();
        if (!(nestedColumns.isEmpty() && actions.isEmpty())
                && !(creation instanceof Statement.CreateTable
                        || (creation instanceof Statement.External && actions.isEmpty()))) {
            throw tokens.createUnsupportedError("nested_types, primary_key or retention without column definitions");
        }
        return commitAction == null ? creation : new Statement.OnCommit(creation, name, commitAction);
    }

    private Statement parseDefinition() {
        String afterFirstColumn = tokens.peekToken(2).getSyntax();
        if (tokens.isAt("(") && !afterFirstColumn.equals(",") && !afterFirstColumn.equals(")")) {
            List<ColumnDefinition> columns = tokens.parseParenthesizedList(_ -> parseElement()).stream()
                    .flatMap(Optional::stream)
                    .toList();
            if (tokens.acceptSequence("partition", "by", "external")) {
                return parseDumpedExternalTable(columns);
            }
            parseClauses();
            return new Statement.CreateTable(
                    name, ifNotExists, applyNestedTypes(columns), partitionColumns, sortColumns, actions);
        }
        List<String> columnNames = tokens.readOptionalColumnNames();
        parseClauses();
        if (columnNames.isEmpty() && tokens.acceptSequence("from", "files")) {
            return new Statement.CreateTableFromFiles(
                    name, ifNotExists, partitionColumns, sortColumns, AlterParser.parseImportSource(tokens, false));
        }
        tokens.expectTokens("as");
        Query query = QueryParser.parseQuery(tokens);
        boolean hasData = !tokens.acceptSequence("with", "no", "data");
        tokens.acceptSequence("with", "data");
        return new Statement.CreateTableAs(
                name, ifNotExists, columnNames, partitionColumns, sortColumns, query, hasData);
    }

    private Statement parseDumpedExternalTable(List<ColumnDefinition> columns) {
        boolean hasInferredColumns = tokens.expectAny("declared", "inferred").equals("inferred");
        tokens.expectTokens("(");
        Map<String, String> source = ExternalParser.parseSource(tokens);
        Map<String, String> options = ExternalParser.parseWithOptions(tokens);
        tokens.expectTokens(")");
        if (tokens.acceptSequence("with", "(")) {
            parseOptions();
        }
        return new Statement.External.CreateTable(
                name, ifNotExists, applyNestedTypes(columns), hasInferredColumns, partitionColumns, source, options);
    }

    /** Returns nothing for a table constraint. */
    private Optional<ColumnDefinition> parseElement() {
        if (ConstraintParser.isAtPrimaryKey(tokens)) {
            actions.add(ConstraintParser.parsePrimaryKey(tokens, null));
            return Optional.empty();
        }
        return Optional.of(DefinitionParser.parseColumn(tokens, actions));
    }

    /** Of the properties that INCLUDING can name, only comments and the primary key are copied. */
    private Statement parseLike() {
        QualifiedName source = tokens.readQualifiedName();
        boolean includesComments = false;
        boolean includesIndexes = false;
        while (tokens.isAt("including") || tokens.isAt("excluding")) {
            boolean isIncluded = tokens.readLabel().equals("including");
            String property = tokens.expectAny(
                    "all",
                    "comments",
                    "compression",
                    "constraints",
                    "defaults",
                    "generated",
                    "identity",
                    "indexes",
                    "statistics",
                    "storage");
            if (property.equals("all") || property.equals("comments")) {
                includesComments = isIncluded;
            }
            if (property.equals("all") || property.equals("indexes")) {
                includesIndexes = isIncluded;
            }
        }
        tokens.rejectFeature("LIKE together with other columns", ",");
        tokens.expectTokens(")");
        parseClauses();
        return new Statement.CreateTableLike(
                name, ifNotExists, source, includesComments, includesIndexes, partitionColumns, sortColumns);
    }

    private void parseClauses() {
        if (tokens.isAt("partition")) {
            throw tokens.createUnsupportedError("declarative partitioning")
                    .withHint("Use PARTITIONED BY (column, ...).");
        }
        tokens.rejectFeature("a storage or inheritance option", "inherits", "using", "tablespace");
        if (tokens.acceptSequence("with", "(")) {
            parseOptions();
        } else {
            if (tokens.acceptSequence("partitioned", "by")) {
                partitionColumns = tokens.parseParenthesizedList(TokenStream::readIdentifier);
            }
            sortColumns = DefinitionParser.parseSortColumns(tokens);
            if (tokens.acceptSequence("with", "(")) {
                parseOptions();
            }
        }
        if (tokens.acceptSequence("on", "commit")) {
            if (tokens.acceptToken("drop")) {
                commitAction = CommitAction.DROP;
            } else {
                commitAction = tokens.expectAny("delete", "preserve").equals("delete")
                        ? CommitAction.DELETE_ROWS
                        : CommitAction.PRESERVE_ROWS;
                tokens.expectTokens("rows");
            }
        }
    }

    /** Parses the form in which pg_dump writes PARTITIONED BY, SORT BY, and the types that the catalog lists as json. */
    private void parseOptions() {
        String keyName = null;
        List<String> keyColumns = List.of();
        do {
            if (acceptOption("partitioned_by")) {
                partitionColumns = parseOptionColumns();
            } else if (acceptOption("sort_by")) {
                sortColumns = parseOptionColumns();
            } else if (acceptOption("primary_key_name")) {
                keyName = parseOptionColumns().getFirst();
            } else if (acceptOption("primary_key")) {
                keyColumns = parseOptionColumns();
            } else if (acceptOption("retention")) {
                actions.add(new AlterAction.SetRetention(tokens.readText(Token.Kind.STRING)));
            } else if (acceptOption("nested_types")) {
                nestedColumns = parseQuotedList(DefinitionParser::parseColumn);
            } else {
                throw tokens.createUnsupportedError(
                        "a storage option other than partitioned_by, sort_by, primary_key, retention and nested_types");
            }
        } while (tokens.acceptToken(","));
        tokens.expectTokens(")");
        if (!keyColumns.isEmpty()) {
            actions.add(new AlterAction.AddPrimaryKey(keyName, keyColumns));
        }
    }

    /** Consumes name, which may be quoted, and the equals sign after it. */
    private boolean acceptOption(String name) {
        if (!tokens.peekToken().isLabel() || !tokens.peekToken().text().equals(name)) {
            return false;
        }
        tokens.readLabel();
        tokens.expectTokens("=");
        return true;
    }

    private List<String> parseOptionColumns() {
        return tokens.isAt(Token.Kind.STRING)
                ? parseQuotedList(TokenStream::readLabel)
                : List.of(tokens.readIdentifier());
    }

    private List<ColumnDefinition> applyNestedTypes(List<ColumnDefinition> columns) {
        List<ColumnDefinition> result = new ArrayList<>(columns);
        List<String> names = columns.stream().map(ColumnDefinition::name).toList();
        for (ColumnDefinition nested : nestedColumns) {
            int index = names.indexOf(nested.name());
            if (index < 0) {
                throw new NyalaException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"" + nested.name() + "\" named in nested_types does not exist");
            }
            ColumnDefinition column = columns.get(index);
            result.set(
                    index, new ColumnDefinition(column.name(), nested.type(), column.isNotNull(), column.position()));
        }
        return result;
    }

    private <T> List<T> parseQuotedList(Function<TokenStream, T> elementParser) {
        int position = tokens.getPosition();
        try {
            TokenStream value = new TokenStream(tokens.readText(Token.Kind.STRING));
            List<T> elements = value.parseList(elementParser);
            if (!value.isAtStatementEnd() || value.isAt(";")) {
                throw value.createSyntaxError();
            }
            return elements;
        } catch (NyalaException e) {
            throw new NyalaException(
                            SqlState.INVALID_PARAMETER_VALUE, "the option's value must be a list of columns", e)
                    .withPosition(position);
        }
    }
}
