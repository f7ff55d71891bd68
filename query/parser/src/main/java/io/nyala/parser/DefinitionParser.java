package io.nyala.parser;

import io.nyala.common.NyalaException;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.ColumnDefinition;
import io.nyala.parser.ast.Statement.ObjectKind;
import io.nyala.parser.ast.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, DROP, TRUNCATE, COMMENT and LOCK. */
final class DefinitionParser {
    private static final Set<String> UNSUPPORTED_OBJECTS = Set.of(
            "aggregate",
            "cast",
            "collation",
            "database",
            "default",
            "domain",
            "extension",
            "foreign",
            "function",
            "operator",
            "owned",
            "policy",
            "procedure",
            "publication",
            "rule",
            "sequence",
            "server",
            "statistics",
            "system",
            "tablespace",
            "trigger",
            "type");

    private DefinitionParser() {}

    static Statement parseCreate(TokenStream tokens) {
        tokens.expectTokens("create");
        boolean isReplace = tokens.acceptSequence("or", "replace");
        boolean isTemporary = acceptTemporary(tokens);
        if (tokens.acceptToken("view")) {
            return parseCreateView(tokens, isReplace, isTemporary);
        } else if (isReplace || (isTemporary && !tokens.isAt("table"))) {
            throw createObjectError(tokens, isReplace ? "CREATE OR REPLACE" : "CREATE TEMPORARY");
        }
        return switch (tokens.peekSyntax()) {
            case "table", "unlogged" -> new CreateTableParser(tokens, isTemporary).parseStatement();
            case "schema" -> parseCreateSchema(tokens);
            case "index", "unique" -> parseCreateIndex(tokens);
            case "materialized" -> MaterializedViewParser.parseCreate(tokens);
            case "rollup" -> parseCreateRollup(tokens);
            case "role", "user", "group" -> RoleParser.parseCreateRole(tokens);
            case "policy" -> PolicyParser.parseCreatePolicy(tokens);
            default -> throw createObjectError(tokens, "CREATE");
        };
    }

    static boolean acceptTemporary(TokenStream tokens) {
        if (tokens.acceptAny("local", "global") == null) {
            return tokens.acceptAny("temp", "temporary") != null;
        }
        tokens.expectAny("temp", "temporary");
        return true;
    }

    /** Returns 0A000 if the next token names a kind of PostgreSQL object, and otherwise a syntax error. */
    static NyalaException createObjectError(TokenStream tokens, String command) {
        String keyword = tokens.peekSyntax();
        return UNSUPPORTED_OBJECTS.contains(keyword)
                ? tokens.createUnsupportedError(command + " " + keyword.toUpperCase(Locale.ROOT))
                : tokens.createSyntaxError();
    }

    /** Returns an empty list for SORT BY (), and if there is no SORT BY. */
    static List<String> parseSortColumns(TokenStream tokens) {
        if (!tokens.acceptSequence("sort", "by") || tokens.acceptSequence("(", ")")) {
            return List.of();
        }
        return tokens.parseParenthesizedList(_ -> {
            String name = tokens.readIdentifier();
            tokens.acceptToken("asc");
            tokens.rejectFeature("an order other than ascending with NULL last in SORT BY", "desc", "nulls");
            return name;
        });
    }

    static ColumnDefinition parseColumn(TokenStream tokens) {
        return parseColumn(tokens, null);
    }

    /** @param constraints receives a PRIMARY KEY of the column, which is refused if this is null */
    static ColumnDefinition parseColumn(TokenStream tokens, @Nullable List<AlterAction> constraints) {
        tokens.rejectFeature("LIKE together with other columns", "like");
        rejectConstraint(tokens);
        int position = tokens.getPosition();
        String name = tokens.readIdentifier();
        TypeName type = TypeParser.parseType(tokens);
        boolean isNotNull = false;
        while (true) {
            if (tokens.acceptSequence("not", "null")) {
                isNotNull = true;
            } else if (constraints != null && ConstraintParser.isAtPrimaryKey(tokens)) {
                constraints.add(ConstraintParser.parsePrimaryKey(tokens, name));
            } else if (!tokens.acceptToken("null") && !tokens.acceptSequence("default", "null")) {
                tokens.rejectFeature("a column default", "default", "generated");
                tokens.rejectFeature("a column collation", "collate");
                rejectConstraint(tokens);
                return new ColumnDefinition(name, type, isNotNull, position);
            }
        }
    }

    private static void rejectConstraint(TokenStream tokens) {
        tokens.rejectFeature(
                "a constraint other than NOT NULL",
                "constraint",
                "primary",
                "unique",
                "check",
                "foreign",
                "references");
    }

    private static Statement parseCreateView(TokenStream tokens, boolean isReplace, boolean isTemporary) {
        QualifiedName name = isTemporary ? tokens.readQualifiedName().toTemporary() : tokens.readQualifiedName();
        List<String> columnNames = tokens.readOptionalColumnNames();
        tokens.rejectFeature("a view option", "with");
        tokens.expectTokens("as");
        Token firstToken = tokens.peekToken();
        Query query = QueryParser.parseQuery(tokens);
        tokens.rejectFeature("WITH CHECK OPTION", "with");
        return new Statement.CreateView(name, isReplace, columnNames, query, tokens.getTextFrom(firstToken));
    }

    private static Statement parseCreateRollup(TokenStream tokens) {
        tokens.expectTokens("rollup");
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        QualifiedName name = tokens.readQualifiedName();
        tokens.expectTokens("as");
        Token firstToken = tokens.peekToken();
        Query query = QueryParser.parseQuery(tokens);
        return new Statement.CreateRollup(name, ifNotExists, query, tokens.getTextFrom(firstToken));
    }

    private static Statement parseCreateSchema(TokenStream tokens) {
        tokens.expectTokens("schema");
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        if (tokens.acceptToken("authorization")) {
            String owner = tokens.readIdentifier();
            return new Statement.CreateSchema(owner, ifNotExists, owner);
        }
        String name = tokens.readIdentifier();
        return new Statement.CreateSchema(
                name, ifNotExists, tokens.acceptToken("authorization") ? tokens.readIdentifier() : null);
    }

    private static Statement parseCreateIndex(TokenStream tokens) {
        boolean isUnique = tokens.acceptToken("unique");
        tokens.expectTokens("index");
        tokens.acceptToken("concurrently");
        tokens.acceptSequence("if", "not", "exists");
        String name = tokens.isAt("on") ? null : tokens.readIdentifier();
        tokens.expectTokens("on");
        QualifiedName table = tokens.readQualifiedName();
        if (tokens.acceptToken("using")) {
            tokens.readIdentifier();
        }
        return new Statement.CreateIndex(
                name, table, tokens.parseParenthesizedList(DefinitionParser::parseIndexColumn), isUnique);
    }

    private static String parseIndexColumn(TokenStream tokens) {
        tokens.rejectFeature("an index on an expression", "(");
        String name = tokens.readIdentifier();
        tokens.rejectFeature("an index on an expression", "(");
        tokens.acceptAny("asc", "desc");
        if (tokens.acceptToken("nulls")) {
            tokens.expectAny("first", "last");
        }
        return name;
    }

    static Statement parseDrop(TokenStream tokens) {
        tokens.expectTokens("drop");
        if (tokens.acceptToken("policy")) {
            return PolicyParser.parseDropPolicy(tokens);
        }
        ObjectKind kind = parseObjectKind(tokens, "DROP");
        boolean ifExists = tokens.acceptSequence("if", "exists");
        return new Statement.Drop(
                kind, tokens.parseList(_ -> parseObjectName(tokens, kind)), ifExists, parseCascade(tokens));
    }

    static ObjectKind parseObjectKind(TokenStream tokens, String command) {
        if (tokens.acceptAny("role", "user", "group") != null) {
            return ObjectKind.ROLE;
        } else if (tokens.acceptSequence("materialized", "view")) {
            return ObjectKind.MATERIALIZED_VIEW;
        }
        String keyword = tokens.acceptAny("table", "view", "schema", "index", "rollup");
        if (keyword == null) {
            throw createObjectError(tokens, command);
        }
        return ObjectKind.valueOf(keyword.toUpperCase(Locale.ROOT));
    }

    static QualifiedName parseObjectName(TokenStream tokens, ObjectKind kind) {
        int position = tokens.getPosition();
        return kind == ObjectKind.SCHEMA || kind == ObjectKind.ROLE
                ? new QualifiedName(List.of(tokens.readIdentifier()), position)
                : tokens.readQualifiedName();
    }

    static boolean parseCascade(TokenStream tokens) {
        return "cascade".equals(tokens.acceptAny("cascade", "restrict"));
    }

    static Statement parseTruncate(TokenStream tokens) {
        tokens.expectTokens("truncate");
        tokens.acceptToken("table");
        tokens.acceptToken("only");
        List<QualifiedName> tables = tokens.parseList(TokenStream::readQualifiedName);
        if (tokens.acceptAny("restart", "continue") != null) {
            tokens.expectTokens("identity");
        }
        parseCascade(tokens);
        return new Statement.Truncate(tables);
    }

    static Statement parseComment(TokenStream tokens) {
        tokens.expectTokens("comment", "on");
        tokens.rejectFeature("a comment on an index or a constraint", "index", "constraint");
        String keyword = tokens.acceptSequence("materialized", "view")
                ? "materialized_view"
                : tokens.acceptAny("table", "view", "column", "schema", "role", "database");
        if (keyword == null) {
            throw createObjectError(tokens, "COMMENT ON");
        }
        QualifiedName name = keyword.equals("column") ? tokens.readQualifiedColumnName() : tokens.readQualifiedName();
        tokens.expectTokens("is");
        return new Statement.Comment(
                Statement.CommentTarget.valueOf(keyword.toUpperCase(Locale.ROOT)),
                name,
                tokens.acceptToken("null") ? "" : tokens.readText(Token.Kind.STRING));
    }

    static Statement parseLock(TokenStream tokens) {
        tokens.expectTokens("lock");
        tokens.acceptToken("table");
        tokens.acceptToken("only");
        List<QualifiedName> tables = tokens.parseList(TokenStream::readQualifiedName);
        if (!tokens.acceptSequence("in", "access", "share", "mode")) {
            throw tokens.createUnsupportedError("a lock mode other than ACCESS SHARE");
        }
        tokens.acceptToken("nowait");
        return new Statement.LockTables(tables);
    }
}
