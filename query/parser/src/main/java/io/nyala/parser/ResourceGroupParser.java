package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.ast.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses CREATE, ALTER and DROP RESOURCE GROUP, and ALTER ROLE ... RESOURCE GROUP. */
final class ResourceGroupParser {
    private static final Set<String> COMMANDS = Set.of("create", "alter", "drop");

    private ResourceGroupParser() {}

    static boolean isAtStatement(TokenStream tokens) {
        return COMMANDS.contains(tokens.peekSyntax())
                && tokens.peekToken(1).getSyntax().equals("resource");
    }

    static Statement parseStatement(TokenStream tokens) {
        String command = tokens.readToken().getSyntax();
        tokens.expectTokens("resource", "group");
        if (command.equals("create")) {
            boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
            return new Statement.CreateResourceGroup(
                    tokens.readIdentifier(), ifNotExists, tokens.acceptToken("with") ? parseOptions(tokens) : Map.of());
        } else if (command.equals("drop")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            return new Statement.DropResourceGroup(tokens.readIdentifier(), ifExists);
        }
        String name = tokens.readIdentifier();
        if (tokens.acceptSequence("rename", "to")) {
            return new Statement.AlterResourceGroup(name, tokens.readIdentifier(), Map.of(), List.of());
        }
        return tokens.expectAny("set", "with", "reset").equals("reset")
                ? new Statement.AlterResourceGroup(
                        name, name, Map.of(), tokens.parseParenthesizedList(TokenStream::readLabel))
                : new Statement.AlterResourceGroup(name, name, parseOptions(tokens), List.of());
    }

    /** Parses what follows ALTER ROLE roleName RESOURCE GROUP. */
    static Statement parseAssignment(TokenStream tokens, String roleName) {
        return new Statement.AssignResourceGroup(roleName, tokens.acceptToken("none") ? null : tokens.readIdentifier());
    }

    private static Map<String, String> parseOptions(TokenStream tokens) {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expectTokens("(");
        do {
            String name = tokens.readLabel();
            tokens.expectTokens("=");
            if (options.put(name, SessionParser.parseSettingValue(tokens)) != null) {
                throw tokens.createError(SqlState.SYNTAX_ERROR, "option \"" + name + "\" is specified more than once");
            }
        } while (tokens.acceptToken(","));
        tokens.expectTokens(")");
        return options;
    }
}
