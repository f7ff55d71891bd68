package io.nyala.parser;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.ColumnDefinition;
import io.nyala.parser.ast.Statement.CommitAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses one CREATE TABLE, from the token after CREATE [TEMPORARY]. */
final class CreateTableParser {
    private final TokenStream tokens;
    private final boolean ifNotExists;
    private final QualifiedName name;
    private List<String> partitionColumns = List.of();
    private List<String> sortColumns = List.of();
    private @Nullable CommitAction commitAction;

    CreateTableParser(TokenStream tokens, boolean isTemporary) {
        this.tokens = tokens;
        tokens.acceptToken("unlogged");
        tokens.expectTokens("table");
        ifNotExists = tokens.acceptSequence("if", "not", "exists");
        name = isTemporary ? tokens.readQualifiedName().toTemporary() : tokens.readQualifiedName();
    }

    Statement parseStatement() {
        Statement creation = tokens.acceptSequence("(", "like") ? parseLike() : parseDefinition();
        return commitAction == null ? creation : new Statement.OnCommit(creation, name, commitAction);
    }

    private Statement parseDefinition() {
        String afterFirstColumn = tokens.peekToken(2).getSyntax();
        if (tokens.isAt("(") && !afterFirstColumn.equals(",") && !afterFirstColumn.equals(")")) {
            List<ColumnDefinition> columns = tokens.parseParenthesizedList(DefinitionParser::parseColumn);
            parseClauses();
            return new Statement.CreateTable(name, ifNotExists, columns, partitionColumns, sortColumns);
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

    /** Of the properties that INCLUDING can name, tables have only comments. */
    private Statement parseLike() {
        QualifiedName source = tokens.readQualifiedName();
        boolean includesComments = false;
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
        }
        tokens.rejectFeature("LIKE together with other columns", ",");
        tokens.expectTokens(")");
        parseClauses();
        return new Statement.CreateTableLike(
                name, ifNotExists, source, includesComments, partitionColumns, sortColumns);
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

    /** Parses the form in which pg_dump writes PARTITIONED BY and SORT BY. */
    private void parseOptions() {
        do {
            if (tokens.acceptSequence("partitioned_by", "=")) {
                partitionColumns = parseOptionColumns();
            } else if (tokens.acceptSequence("sort_by", "=")) {
                sortColumns = parseOptionColumns();
            } else {
                throw tokens.createUnsupportedError("a storage option other than partitioned_by and sort_by");
            }
        } while (tokens.acceptToken(","));
        tokens.expectTokens(")");
    }

    private List<String> parseOptionColumns() {
        if (!tokens.isAt(Token.Kind.STRING)) {
            return List.of(tokens.readIdentifier());
        }
        int position = tokens.getPosition();
        try {
            TokenStream value = new TokenStream(tokens.readText(Token.Kind.STRING));
            List<String> names = value.parseList(TokenStream::readLabel);
            if (!value.isAtStatementEnd() || value.isAt(";")) {
                throw value.createSyntaxError();
            }
            return names;
        } catch (NyalaException e) {
            throw new NyalaException(
                            SqlState.INVALID_PARAMETER_VALUE, "the option's value must be a list of column names", e)
                    .withPosition(position);
        }
    }
}
