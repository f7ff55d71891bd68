package io.nyala.parser;

import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.TransactionModes;

/** Parses transaction control and savepoints. */
final class TransactionParser {
    private TransactionParser() {}

    static Statement parseTransactionStatement(TokenStream tokens) {
        return switch (tokens.readToken().text()) {
            case "begin" -> {
                tokens.acceptAny("work", "transaction");
                yield new Statement.Begin(parseModes(tokens), false);
            }
            case "start" -> {
                tokens.expectTokens("transaction");
                yield new Statement.Begin(parseModes(tokens), true);
            }
            case "commit", "end" -> {
                tokens.acceptAny("work", "transaction");
                yield new Statement.Commit(parseChain(tokens));
            }
            case "rollback", "abort" -> {
                tokens.acceptAny("work", "transaction");
                yield tokens.acceptToken("to")
                        ? new Statement.RollbackToSavepoint(parseSavepointName(tokens))
                        : new Statement.Rollback(parseChain(tokens));
            }
            case "savepoint" -> new Statement.Savepoint(tokens.readIdentifier());
            default -> new Statement.ReleaseSavepoint(parseSavepointName(tokens));
        };
    }

    private static boolean parseChain(TokenStream tokens) {
        tokens.rejectFeature("two-phase commit", "prepared");
        return !tokens.acceptSequence("and", "no", "chain") && tokens.acceptSequence("and", "chain");
    }

    private static String parseSavepointName(TokenStream tokens) {
        if (tokens.peekToken(1).isIdentifier()) {
            tokens.acceptToken("savepoint");
        }
        return tokens.readIdentifier();
    }

    static TransactionModes parseModes(TokenStream tokens) {
        String isolationLevel = null;
        Boolean isReadOnly = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.acceptSequence("isolation", "level")) {
                isolationLevel = parseIsolationLevel(tokens);
            } else if (tokens.acceptToken("read")) {
                isReadOnly = tokens.expectAny("only", "write").equals("only");
            } else {
                tokens.acceptToken("not");
                tokens.expectTokens("deferrable");
            }
            tokens.acceptToken(",");
        }
        return new TransactionModes(isolationLevel, isReadOnly);
    }

    private static String parseIsolationLevel(TokenStream tokens) {
        return switch (tokens.expectAny("serializable", "repeatable", "read")) {
            case "repeatable" -> "repeatable " + tokens.expectAny("read");
            case "read" -> "read " + tokens.expectAny("committed", "uncommitted");
            default -> "serializable";
        };
    }
}
