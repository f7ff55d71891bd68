package io.nyala.parser;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.QualifiedName;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The parser's state: a cursor with bounded lookahead, and the counters behind ParserLimits. The grammar never
 * backtracks, so parsing takes linear time.
 */
final class TokenStream {
    private final String text;
    private final Lexer lexer;
    private final List<Token> lookahead = new ArrayList<>();
    private final IntoClause intoClause = new IntoClause();
    private Token current;
    private int consumedEndIndex;
    private int tokenCount;
    private int nestingDepth;
    private int maxParameterNumber;

    TokenStream(String text) {
        if (text.length() > ParserLimits.MAX_TEXT_LENGTH) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "query text of " + text.length() + " characters exceeds the limit of "
                            + ParserLimits.MAX_TEXT_LENGTH);
        }
        this.text = text;
        this.lexer = new Lexer(text);
        this.current = lexer.readToken();
    }

    Token peekToken() {
        return current;
    }

    /** Returns the token that is distance tokens after the current one. */
    Token peekToken(int distance) {
        while (lookahead.size() < distance) {
            lookahead.add(lexer.readToken());
        }
        return distance == 0 ? current : lookahead.get(distance - 1);
    }

    String peekSyntax() {
        return current.getSyntax();
    }

    int getPosition() {
        return current.position();
    }

    Token readToken() {
        if (++tokenCount > ParserLimits.MAX_TOKEN_COUNT) {
            throw createError(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "query text exceeds the limit of " + ParserLimits.MAX_TOKEN_COUNT + " tokens")
                    .withHint("Use COPY to load many rows.");
        }
        Token token = current;
        consumedEndIndex = token.endIndex();
        current = lookahead.isEmpty() ? lexer.readToken() : lookahead.removeFirst();
        return token;
    }

    boolean isAt(String syntax) {
        return current.getSyntax().equals(syntax);
    }

    boolean isAt(Kind kind) {
        return current.kind() == kind;
    }

    boolean isAtSequence(String... sequence) {
        for (int distance = 0; distance < sequence.length; distance++) {
            if (!peekToken(distance).getSyntax().equals(sequence[distance])) {
                return false;
            }
        }
        return true;
    }

    boolean isAtStatementEnd() {
        return isAt(Kind.END) || isAt(";");
    }

    boolean acceptToken(String syntax) {
        boolean isMatch = isAt(syntax);
        if (isMatch) {
            readToken();
        }
        return isMatch;
    }

    /** Consumes the whole sequence, or nothing. */
    boolean acceptSequence(String... sequence) {
        boolean isMatch = isAtSequence(sequence);
        if (isMatch) {
            expectTokens(sequence);
        }
        return isMatch;
    }

    /** Consumes one of alternatives and returns it, or returns null. */
    @Nullable
    String acceptAny(String... alternatives) {
        for (String alternative : alternatives) {
            if (acceptToken(alternative)) {
                return alternative;
            }
        }
        return null;
    }

    String expectAny(String... alternatives) {
        String match = acceptAny(alternatives);
        if (match == null) {
            throw createSyntaxError();
        }
        return match;
    }

    void expectTokens(String... sequence) {
        for (String syntax : sequence) {
            if (!acceptToken(syntax)) {
                throw createSyntaxError();
            }
        }
    }

    /** Returns the text of the next token, which must be of the given kind. */
    String readText(Kind kind) {
        return readTextIf(isAt(kind));
    }

    String readIdentifier() {
        return readTextIf(current.isIdentifier());
    }

    String readLabel() {
        return readTextIf(current.isLabel());
    }

    private String readTextIf(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
        return readToken().text();
    }

    /** Reads an integer constant with an optional sign. */
    long readInteger() {
        String sign = "-".equals(acceptAny("-", "+")) ? "-" : "";
        Token token = current;
        try {
            return Long.parseLong(sign + readText(Kind.NUMBER));
        } catch (NumberFormatException _) {
            throw createSyntaxError(token);
        }
    }

    /** Reads a name, which may follow a schema and a database. */
    QualifiedName readQualifiedName() {
        return readDottedName(3);
    }

    /** Reads a column's name, which may follow that of readQualifiedName. */
    QualifiedName readQualifiedColumnName() {
        return readDottedName(4);
    }

    private QualifiedName readDottedName(int maxPartCount) {
        int position = getPosition();
        List<String> parts = new ArrayList<>(List.of(readIdentifier()));
        while (acceptToken(".")) {
            parts.add(readLabel());
        }
        QualifiedName name = new QualifiedName(parts, position);
        if (parts.size() > maxPartCount) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "improper qualified name (too many dotted names): " + name)
                    .withPosition(position);
        }
        return name;
    }

    /** Reads a parenthesized list of identifiers, or returns an empty list if no parenthesis follows. */
    List<String> readOptionalColumnNames() {
        return isAt("(") ? parseParenthesizedList(TokenStream::readIdentifier) : List.of();
    }

    /** Parses one or more comma-separated elements. */
    <T> List<T> parseList(Function<TokenStream, T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.apply(this));
        } while (acceptToken(","));
        return elements;
    }

    <T> List<T> parseParenthesizedList(Function<TokenStream, T> elementParser) {
        expectTokens("(");
        List<T> elements = parseList(elementParser);
        expectTokens(")");
        return elements;
    }

    /** Returns the source text from the start of firstToken to the end of the last consumed token. */
    String getTextFrom(Token firstToken) {
        return text.substring(firstToken.startIndex(), consumedEndIndex);
    }

    /** Like getTextFrom, without a copy. Views of equal text are equal. */
    CharSequence getViewFrom(Token firstToken) {
        return CharBuffer.wrap(text, firstToken.startIndex(), consumedEndIndex);
    }

    void enterNesting() {
        checkLimit(++nestingDepth, ParserLimits.MAX_NESTING_DEPTH, "levels of nesting");
    }

    void leaveNesting() {
        nestingDepth--;
    }

    void checkLimit(int count, int limit, String unit) {
        if (count > limit) {
            throw createError(SqlState.STATEMENT_TOO_COMPLEX, "statement exceeds the limit of " + limit + " " + unit);
        }
    }

    void recordParameter(int number) {
        maxParameterNumber = Math.max(maxParameterNumber, number);
    }

    /** Returns the highest parameter number since the previous call. */
    int takeParameterCount() {
        int parameterCount = maxParameterNumber;
        maxParameterNumber = 0;
        return parameterCount;
    }

    NyalaException createSyntaxError() {
        return createSyntaxError(current);
    }

    NyalaException createSyntaxError(Token token) {
        String location = token.kind() == Kind.END
                ? "at end of input"
                : "at or near \"" + lexer.getExcerpt(token.startIndex(), token.endIndex()) + "\"";
        return new NyalaException(SqlState.SYNTAX_ERROR, "syntax error " + location)
                .withPosition(token.position())
                .withHint(ForeignSyntax.findHint(text, token.startIndex()));
    }

    NyalaException createUnsupportedError(String feature) {
        return createError(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** Throws 0A000 for feature if the next token is one of keywords. */
    void rejectFeature(String feature, String... keywords) {
        for (String keyword : keywords) {
            if (isAt(keyword)) {
                throw createUnsupportedError(feature);
            }
        }
    }

    NyalaException createError(SqlState sqlState, String message) {
        return new NyalaException(sqlState, message).withPosition(getPosition());
    }

    IntoClause getIntoClause() {
        return intoClause;
    }
}
