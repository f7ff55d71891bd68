package io.nyala.parser;

import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.FetchDirection;

/** Parses DECLARE, FETCH, MOVE and CLOSE. */
final class CursorParser {
    private record Movement(FetchDirection direction, long rowCount) {}

    private CursorParser() {}

    static Statement parseDeclare(TokenStream tokens) {
        tokens.expectTokens("declare");
        String name = tokens.readIdentifier();
        boolean isBinary = false;
        boolean isScrollable = false;
        while (!tokens.acceptToken("cursor")) {
            if (!tokens.acceptSequence("no", "scroll")) {
                String option = tokens.expectAny("binary", "scroll", "insensitive", "asensitive");
                isBinary |= option.equals("binary");
                isScrollable |= option.equals("scroll");
            }
        }
        boolean isHoldable = !tokens.acceptSequence("without", "hold") && tokens.acceptSequence("with", "hold");
        tokens.expectTokens("for");
        return new Statement.DeclareCursor(name, QueryParser.parseQuery(tokens), isBinary, isScrollable, isHoldable);
    }

    static Statement parseFetch(TokenStream tokens) {
        boolean isMove = tokens.readToken().text().equals("move");
        Movement movement = parseMovement(tokens);
        tokens.acceptAny("from", "in");
        return new Statement.Fetch(tokens.readIdentifier(), movement.direction(), movement.rowCount(), isMove);
    }

    private static Movement parseMovement(TokenStream tokens) {
        return switch (tokens.acceptAny(
                "next", "prior", "first", "last", "absolute", "relative", "forward", "backward")) {
            case "next" -> new Movement(FetchDirection.FORWARD, 1);
            case "prior" -> new Movement(FetchDirection.BACKWARD, 1);
            case "first" -> new Movement(FetchDirection.ABSOLUTE, 1);
            case "last" -> new Movement(FetchDirection.ABSOLUTE, -1);
            case "absolute" -> new Movement(FetchDirection.ABSOLUTE, tokens.readInteger());
            case "relative" -> new Movement(FetchDirection.RELATIVE, tokens.readInteger());
            case "backward" -> parseCount(tokens, false);
            case null, default -> parseCount(tokens, true);
        };
    }

    private static Movement parseCount(TokenStream tokens, boolean isForward) {
        long rowCount = 1;
        if (tokens.acceptToken("all")) {
            rowCount = Long.MAX_VALUE;
        } else if (tokens.isAt(Kind.NUMBER) || tokens.isAt(Kind.OPERATOR)) {
            rowCount = Math.max(tokens.readInteger(), -Long.MAX_VALUE);
        }
        return new Movement(
                isForward == (rowCount >= 0) ? FetchDirection.FORWARD : FetchDirection.BACKWARD, Math.abs(rowCount));
    }

    static Statement parseClose(TokenStream tokens) {
        tokens.expectTokens("close");
        return new Statement.CloseCursor(tokens.acceptToken("all") ? null : tokens.readIdentifier());
    }
}
