package io.nyala.parser;

import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.PolicyClauses;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the statements about row security. */
final class PolicyParser {
    private PolicyParser() {}

    /** Parses what follows CREATE. */
    static Statement parseCreatePolicy(TokenStream tokens) {
        tokens.expectTokens("policy");
        String name = tokens.readIdentifier();
        QualifiedName table = parseTable(tokens);
        boolean isPermissive = !tokens.acceptToken("as")
                || tokens.expectAny("permissive", "restrictive").equals("permissive");
        String command =
                tokens.acceptToken("for") ? tokens.expectAny("all", "select", "insert", "update", "delete") : "all";
        return new Statement.CreatePolicy(
                name, table, isPermissive, command.toUpperCase(Locale.ROOT), parseClauses(tokens));
    }

    /** Parses what follows ALTER POLICY. */
    static Statement parseAlterPolicy(TokenStream tokens) {
        String name = tokens.readIdentifier();
        QualifiedName table = parseTable(tokens);
        return tokens.acceptSequence("rename", "to")
                ? new Statement.AlterPolicy(
                        name, table, tokens.readIdentifier(), new PolicyClauses(List.of(), null, null))
                : new Statement.AlterPolicy(name, table, name, parseClauses(tokens));
    }

    /** Parses what follows DROP POLICY. */
    static Statement parseDropPolicy(TokenStream tokens) {
        boolean ifExists = tokens.acceptSequence("if", "exists");
        Statement drop = new Statement.DropPolicy(tokens.readIdentifier(), parseTable(tokens), ifExists);
        DefinitionParser.parseCascade(tokens);
        return drop;
    }

    /** Parses an action of ALTER TABLE that ends with ROW LEVEL SECURITY, or returns null. */
    static @Nullable AlterAction acceptRowSecurityAction(TokenStream tokens) {
        if (!tokens.isAt("force")
                && !tokens.isAtSequence("no", "force")
                && !tokens.isAtSequence("enable", "row")
                && !tokens.isAtSequence("disable", "row")) {
            return null;
        }
        boolean isNegated = tokens.acceptToken("no");
        String keyword = tokens.expectAny("force", "enable", "disable");
        tokens.expectTokens("row", "level", "security");
        return keyword.equals("force")
                ? new AlterAction.ForceRowSecurity(!isNegated)
                : new AlterAction.EnableRowSecurity(keyword.equals("enable"));
    }

    private static QualifiedName parseTable(TokenStream tokens) {
        tokens.expectTokens("on");
        return tokens.readQualifiedName();
    }

    private static PolicyClauses parseClauses(TokenStream tokens) {
        return new PolicyClauses(
                tokens.acceptToken("to") ? tokens.parseList(TokenStream::readIdentifier) : List.of(),
                tokens.acceptToken("using") ? readConditionText(tokens) : null,
                tokens.acceptSequence("with", "check") ? readConditionText(tokens) : null);
    }

    private static String readConditionText(TokenStream tokens) {
        tokens.expectTokens("(");
        Token firstToken = tokens.peekToken();
        ExpressionParser.parseExpression(tokens);
        String text = tokens.getTextFrom(firstToken);
        tokens.expectTokens(")");
        return text;
    }
}
