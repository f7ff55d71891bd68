package io.nyala.parser;

import io.nyala.parser.ast.AlterAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses PRIMARY KEY. */
final class ConstraintParser {
    private ConstraintParser() {}

    static boolean isAtPrimaryKey(TokenStream tokens) {
        return tokens.isAt("primary")
                || (tokens.isAt("constraint") && tokens.peekToken(2).getSyntax().equals("primary"));
    }

    /** @param columnName null for a table constraint, which lists its columns */
    static AlterAction.AddPrimaryKey parsePrimaryKey(TokenStream tokens, @Nullable String columnName) {
        String name = tokens.acceptToken("constraint") ? tokens.readIdentifier() : null;
        tokens.expectTokens("primary", "key");
        tokens.rejectFeature("PRIMARY KEY USING INDEX", "using");
        List<String> columnNames =
                columnName == null ? tokens.parseParenthesizedList(TokenStream::readIdentifier) : List.of(columnName);
        tokens.rejectFeature("an index parameter of a primary key", "include", "with", "using");
        tokens.acceptSequence("not", "deferrable");
        tokens.acceptSequence("initially", "immediate");
        tokens.rejectFeature("a deferrable constraint", "deferrable", "initially");
        return new AlterAction.AddPrimaryKey(name, columnNames);
    }
}
