package io.nyala.parser;

import io.nyala.parser.Token.Kind;
import java.util.function.UnaryOperator;

/** Rewrites SQL text so that a client which scans it line by line, and substitutes variables, passes it on unchanged. */
public final class PortableText {
    private PortableText() {}

    /**
     * Returns text with the same tokens and comments, except those before its first token and after its last.
     *
     * @param literalPrinter prints a value as one quoted string
     */
    public static String normalizeText(String text, UnaryOperator<String> literalPrinter) {
        Lexer lexer = new Lexer(text);
        StringBuilder result = new StringBuilder();
        Token token = lexer.readToken();
        while (token.kind() != Kind.END) {
            Token next = lexer.readToken();
            String source = text.substring(token.startIndex(), token.endIndex());
            if (token.kind() == Kind.STRING && !source.equals("'" + token.text().replace("'", "''") + "'")) {
                // The space keeps a preceding word from becoming a prefix of the literal.
                boolean isSeparated = result.isEmpty() || " \n(,".indexOf(result.charAt(result.length() - 1)) >= 0;
                result.append(isSeparated ? "" : " ").append(literalPrinter.apply(token.text()));
            } else {
                result.append(source);
            }
            if (next.kind() != Kind.END) {
                String gap = text.substring(token.endIndex(), next.startIndex());
                // psql takes :name, :'name' and :"name" for its variables.
                boolean isVariable = source.equals(":")
                        && gap.isEmpty()
                        && next.kind() != Kind.NUMBER
                        && next.kind() != Kind.PUNCTUATION;
                result.append(isVariable ? " " : gap);
            }
            token = next;
        }
        return result.toString();
    }
}
