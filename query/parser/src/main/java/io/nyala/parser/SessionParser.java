package io.nyala.parser;

import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.TypeName;
import java.util.List;
import java.util.Locale;

/** Parses SET, RESET, SHOW, DESCRIBE, DISCARD and UNLISTEN. */
final class SessionParser {
    private SessionParser() {}

    static Statement parseSet(TokenStream tokens) {
        tokens.expectTokens("set");
        if (tokens.acceptSequence("session", "characteristics", "as", "transaction")) {
            return new Statement.SetTransaction(TransactionParser.parseModes(tokens), true);
        }
        boolean isLocal = !tokens.isAtSequence("session", "authorization")
                && "local".equals(tokens.acceptAny("local", "session"));
        if (tokens.acceptToken("transaction")) {
            tokens.rejectFeature("SET TRANSACTION SNAPSHOT", "snapshot");
            return new Statement.SetTransaction(TransactionParser.parseModes(tokens), false);
        }
        tokens.rejectFeature("SET CONSTRAINTS", "constraints");
        if (tokens.acceptSequence("time", "zone")) {
            return new Statement.SetVariable("timezone", parseTimeZone(tokens), isLocal);
        }
        String name = parseSettingName(tokens);
        if (tokens.acceptAny("to", "=") == null) {
            name = switch (name) {
                case "schema" -> "search_path";
                case "names" -> "client_encoding";
                case "role", "session_authorization" -> name;
                default -> throw tokens.createSyntaxError();
            };
        }
        List<String> values =
                tokens.acceptToken("default") ? List.of() : tokens.parseList(SessionParser::parseSettingValue);
        return new Statement.SetVariable(name, values, isLocal);
    }

    /** An interval becomes the POSIX zone with that offset, in which the sign is inverted. */
    private static List<String> parseTimeZone(TokenStream tokens) {
        if (tokens.acceptAny("default", "local") != null) {
            return List.of();
        } else if (!tokens.acceptToken("interval")) {
            return List.of(parseSettingValue(tokens));
        }
        String offset = tokens.readText(Kind.STRING).strip();
        TypeParser.parseIntervalFields(tokens, new TypeName("interval", tokens.getPosition()));
        boolean isWest = offset.startsWith("-");
        String magnitude =
                (isWest || offset.startsWith("+") ? offset.substring(1) : offset).replaceFirst("^(\\d\\d):00$", "$1");
        return List.of(isWest ? "<-" + magnitude + ">+" + magnitude : "<+" + magnitude + ">-" + magnitude);
    }

    /** Parses a string, a word or a signed number. */
    static String parseSettingValue(TokenStream tokens) {
        if (tokens.isAt(Kind.STRING) || tokens.peekToken().isLabel()) {
            return tokens.readToken().text();
        }
        return ("-".equals(tokens.acceptAny("-", "+")) ? "-" : "") + tokens.readText(Kind.NUMBER);
    }

    private static String parseSettingName(TokenStream tokens) {
        if (tokens.acceptSequence("time", "zone")) {
            return "timezone";
        } else if (tokens.acceptSequence("transaction", "isolation", "level")) {
            return "transaction_isolation";
        } else if (tokens.acceptSequence("session", "authorization")) {
            return "session_authorization";
        }
        return tokens.readQualifiedName().toString().toLowerCase(Locale.ROOT);
    }

    static Statement parseReset(TokenStream tokens) {
        tokens.expectTokens("reset");
        return new Statement.ResetVariable(tokens.acceptToken("all") ? null : parseSettingName(tokens));
    }

    static Statement parseShow(TokenStream tokens) {
        tokens.expectTokens("show");
        if (tokens.acceptToken("tables")) {
            String schemaName = tokens.acceptAny("from", "in") == null ? null : tokens.readIdentifier();
            return new Statement.ShowTables(
                    schemaName, tokens.acceptToken("like") ? tokens.readText(Kind.STRING) : null);
        } else if (tokens.acceptToken("schemas")) {
            return new Statement.ShowSchemas();
        } else if (tokens.acceptToken("partitions")) {
            tokens.acceptAny("from", "in");
            return new Statement.ShowPartitions(tokens.readQualifiedName());
        } else if (tokens.acceptToken("create")) {
            tokens.expectAny("table", "view");
            return new Statement.ShowCreate(tokens.readQualifiedName());
        } else if (tokens.acceptToken("columns")) {
            tokens.expectAny("from", "in");
            return new Statement.Describe(tokens.readQualifiedName());
        }
        return new Statement.ShowVariable(tokens.acceptToken("all") ? null : parseSettingName(tokens));
    }

    static Statement parseDescribe(TokenStream tokens) {
        tokens.expectAny("describe", "desc");
        tokens.acceptToken("table");
        return new Statement.Describe(tokens.readQualifiedName());
    }

    static Statement parseDiscard(TokenStream tokens) {
        tokens.expectTokens("discard");
        String target = tokens.expectAny("all", "plans", "sequences", "temp", "temporary");
        return new Statement.Discard(target.equals("temporary") ? "TEMP" : target.toUpperCase(Locale.ROOT));
    }

    static Statement parseUnlisten(TokenStream tokens) {
        tokens.expectTokens("unlisten");
        if (!tokens.acceptToken("*")) {
            tokens.readIdentifier();
        }
        return new Statement.Unlisten();
    }
}
