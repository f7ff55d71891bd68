package io.nyala.parser;

import java.util.ArrayList;
import java.util.List;

/**
 * The location of one token in a statement's text, for tools that edit the text.
 *
 * @param syntax the keyword, unquoted identifier, operator or punctuation in lower case, and otherwise ""
 * @param position the position that syntax nodes have if they start at this token
 */
public record SourceToken(String syntax, int position, int startIndex, int endIndex) {
    /** Returns the tokens of text, including one for its end. */
    public static List<SourceToken> listTokens(String text) {
        Lexer lexer = new Lexer(text);
        List<SourceToken> tokens = new ArrayList<>();
        Token token;
        do {
            token = lexer.readToken();
            tokens.add(new SourceToken(token.getSyntax(), token.position(), token.startIndex(), token.endIndex()));
        } while (token.kind() != Token.Kind.END);
        return tokens;
    }
}
