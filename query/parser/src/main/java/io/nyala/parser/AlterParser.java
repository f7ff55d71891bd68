package io.nyala.parser;

import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.AlterAction.PartitionFilter;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.ObjectKind;
import io.nyala.parser.ast.TypeName;
import java.util.Map;

/** Parses ALTER. */
final class AlterParser {
    private AlterParser() {}

    static Statement parseAlter(TokenStream tokens) {
        tokens.expectTokens("alter");
        if (tokens.acceptSequence("default", "privileges")) {
            return RoleParser.parseDefaultPrivileges(tokens);
        } else if (tokens.acceptToken("policy")) {
            return PolicyParser.parseAlterPolicy(tokens);
        }
        tokens.rejectFeature("ALTER INDEX", "index");
        tokens.rejectFeature("ALTER ROLLUP", "rollup");
        ObjectKind kind = DefinitionParser.parseObjectKind(tokens, "ALTER");
        if (kind == ObjectKind.ROLE) {
            return RoleParser.parseAlterRole(tokens);
        }
        boolean ifExists = tokens.acceptSequence("if", "exists");
        tokens.acceptToken("only");
        QualifiedName name = DefinitionParser.parseObjectName(tokens, kind);
        return new Statement.Alter(kind, name, ifExists, tokens.parseList(_ -> parseAction(tokens, kind)));
    }

    private static AlterAction parseAction(TokenStream tokens, ObjectKind kind) {
        if (tokens.acceptSequence("rename", "to")) {
            return new AlterAction.Rename(tokens.readIdentifier());
        } else if (tokens.acceptSequence("owner", "to")) {
            return new AlterAction.SetOwner(tokens.readIdentifier());
        } else if (kind == ObjectKind.SCHEMA) {
            throw tokens.createSyntaxError();
        } else if (tokens.acceptSequence("set", "schema")) {
            return new AlterAction.SetSchema(tokens.readIdentifier());
        } else if (tokens.acceptToken("rename")) {
            tokens.acceptToken("column");
            String name = tokens.readIdentifier();
            tokens.expectTokens("to");
            return new AlterAction.RenameColumn(name, tokens.readIdentifier());
        } else if (kind == ObjectKind.VIEW || kind == ObjectKind.MATERIALIZED_VIEW) {
            throw tokens.createSyntaxError();
        }
        AlterAction securityAction = PolicyParser.acceptRowSecurityAction(tokens);
        if (securityAction != null) {
            return securityAction;
        }
        if (tokens.isAt("sort") && tokens.peekToken(1).getSyntax().equals("by")) {
            return new AlterAction.SortBy(DefinitionParser.parseSortColumns(tokens));
        }
        if (tokens.acceptSequence("reset", "(", "retention", ")")) {
            return new AlterAction.SetRetention(null);
        } else if (tokens.acceptSequence("set", "(", "retention", "=")) {
            AlterAction action = new AlterAction.SetRetention(tokens.readText(Kind.STRING));
            tokens.expectTokens(")");
            return action;
        } else if (tokens.acceptSequence("set", "access", "method")) {
            if (!tokens.readIdentifier().equals("parquet")) {
                throw tokens.createUnsupportedError("an access method other than parquet");
            }
            return new AlterAction.KeepAccessMethod();
        }
        tokens.rejectFeature("this form of ALTER TABLE", "set", "reset", "attach", "detach", "enable", "disable");
        return switch (tokens.expectAny("add", "drop", "alter", "import")) {
            case "add" ->
                ConstraintParser.isAtPrimaryKey(tokens)
                        ? ConstraintParser.parsePrimaryKey(tokens, null)
                        : parseAddColumn(tokens);
            case "drop" -> parseDrop(tokens);
            case "alter" -> parseAlterColumn(tokens);
            default -> {
                boolean isNewOnly = tokens.acceptToken("new");
                tokens.expectTokens("files", "from");
                yield parseImportSource(tokens, isNewOnly);
            }
        };
    }

    /** Parses the path of an import, and what follows it. */
    static AlterAction.ImportFiles parseImportSource(TokenStream tokens, boolean isNewOnly) {
        return new AlterAction.ImportFiles(
                tokens.readText(Kind.STRING),
                tokens.isAt("(") ? CopyParser.parseOptionList(tokens) : Map.of(),
                tokens.acceptToken("move"),
                isNewOnly);
    }

    private static AlterAction parseAddColumn(TokenStream tokens) {
        tokens.acceptToken("column");
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        return new AlterAction.AddColumn(DefinitionParser.parseColumn(tokens), ifNotExists);
    }

    private static AlterAction parseDrop(TokenStream tokens) {
        if (tokens.acceptToken("constraint")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            AlterAction drop = new AlterAction.DropConstraint(tokens.readIdentifier(), ifExists);
            DefinitionParser.parseCascade(tokens);
            return drop;
        }
        boolean isColumn = tokens.acceptToken("column");
        boolean ifExists = tokens.acceptSequence("if", "exists");
        if (!isColumn && (tokens.isAtSequence("partition", "(") || tokens.isAtSequence("partition", "if"))) {
            tokens.readToken();
            ifExists |= tokens.acceptSequence("if", "exists");
            return new AlterAction.DropPartition(
                    tokens.parseParenthesizedList(AlterParser::parsePartitionFilter), ifExists);
        }
        return new AlterAction.DropColumn(tokens.readIdentifier(), ifExists, DefinitionParser.parseCascade(tokens));
    }

    private static PartitionFilter parsePartitionFilter(TokenStream tokens) {
        String columnName = tokens.readIdentifier();
        if (tokens.acceptSequence("is", "null")) {
            return new PartitionFilter(columnName, "=", null);
        }
        String operator = tokens.expectAny("=", "<>", "<", "<=", ">", ">=");
        return new PartitionFilter(columnName, operator, ExpressionParser.parseArithmetic(tokens));
    }

    private static AlterAction parseAlterColumn(TokenStream tokens) {
        tokens.acceptToken("column");
        String name = tokens.readIdentifier();
        if (tokens.acceptSequence("set", "not", "null")) {
            return new AlterAction.SetNotNull(name, true);
        } else if (tokens.acceptSequence("drop", "not", "null")) {
            return new AlterAction.SetNotNull(name, false);
        }
        tokens.acceptSequence("set", "data");
        tokens.rejectFeature("this form of ALTER COLUMN", "set", "drop", "reset", "add");
        tokens.expectTokens("type");
        TypeName type = TypeParser.parseType(tokens);
        tokens.rejectFeature("USING or COLLATE in ALTER COLUMN TYPE", "using", "collate");
        return new AlterAction.SetColumnType(name, type);
    }
}
