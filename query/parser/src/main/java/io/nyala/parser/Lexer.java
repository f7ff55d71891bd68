package io.nyala.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;

/** Splits text into tokens on demand, by PostgreSQL's rules with standard_conforming_strings on. */
final class Lexer {
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
    private static final int MAX_EXCERPT_LENGTH = 80;

    private final String text;
    private int index;
    private int tokenStartIndex;
    private int tokenPosition = 1;

    Lexer(String text) {
        this.text = text;
    }

    /** Returns a token of kind END at, and after, the end of the text. */
    Token readToken() {
        try {
            skipWhitespaceAndComments();
            startToken();
            return index >= text.length() ? createToken(Kind.END, "") : scanToken();
        } catch (NyalaException exception) {
            throw exception.withPosition(tokenPosition);
        }
    }

    /** Returns the source text of a range for an error message, shortened if it is long. */
    String getExcerpt(int startIndex, int endIndex) {
        return endIndex - startIndex <= MAX_EXCERPT_LENGTH
                ? text.substring(startIndex, endIndex)
                : text.substring(startIndex, startIndex + MAX_EXCERPT_LENGTH) + "...";
    }

    private void startToken() {
        tokenPosition += text.codePointCount(tokenStartIndex, index);
        tokenStartIndex = index;
    }

    private Token scanToken() {
        char first = peekCharacter(0);
        char second = peekCharacter(1);
        if (isDigit(first) || (first == '.' && isDigit(second))) {
            return scanNumber();
        }
        if (isWordStart(first)) {
            return second == '\'' || second == '&' ? scanPrefixedConstant(first, second) : scanWord();
        }
        return switch (first) {
            case '\'' -> createToken(Kind.STRING, scanString(false));
            case '"' -> createToken(Kind.QUOTED_IDENTIFIER, truncateIdentifier(scanQuotedIdentifier()));
            case '$' -> isDigit(second) ? scanParameter() : scanDollarString();
            case ',' -> scanPunctuation(",");
            case '(' -> scanPunctuation("(");
            case ')' -> scanPunctuation(")");
            case ':' -> scanPunctuation(second == ':' ? "::" : second == '=' ? ":=" : ":");
            default -> isOperatorCharacter(first) ? scanOperator() : scanPunctuation(String.valueOf(first));
        };
    }

    private Token scanPunctuation(String symbol) {
        index += symbol.length();
        return createToken(Kind.PUNCTUATION, symbol);
    }

    private Token scanPrefixedConstant(char prefix, char second) {
        char third = peekCharacter(2);
        if (second == '&' && (prefix == 'u' || prefix == 'U') && (third == '\'' || third == '"')) {
            index += 2;
            return third == '\''
                    ? createToken(Kind.STRING, StringEscapes.decodeUnicodeEscapes(scanString(false)))
                    : createToken(
                            Kind.QUOTED_IDENTIFIER,
                            truncateIdentifier(StringEscapes.decodeUnicodeEscapes(scanQuotedIdentifier())));
        }
        if (second != '\'' || "eEnNbBxX".indexOf(prefix) < 0) {
            return scanWord();
        }
        index++;
        return switch (prefix) {
            case 'e', 'E' -> createToken(Kind.STRING, StringEscapes.decodeBackslashEscapes(scanString(true)));
            case 'n', 'N' -> createToken(Kind.STRING, scanString(false));
            default -> throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "bit strings are not supported");
        };
    }

    private Token scanWord() {
        while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0)) || peekCharacter(0) == '$') {
            index++;
        }
        char[] characters = new char[index - tokenStartIndex];
        for (int offset = 0; offset < characters.length; offset++) {
            char character = text.charAt(tokenStartIndex + offset);
            characters[offset] = character >= 'A' && character <= 'Z' ? (char) (character + 'a' - 'A') : character;
        }
        return createToken(Kind.WORD, truncateIdentifier(new String(characters)));
    }

    private static String truncateIdentifier(String identifier) {
        if (identifier.length() * 3 <= ParserLimits.MAX_IDENTIFIER_BYTES) {
            return identifier;
        }
        CharBuffer characters = CharBuffer.wrap(identifier);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(ParserLimits.MAX_IDENTIFIER_BYTES), true);
        return identifier.substring(0, characters.position());
    }

    private Token scanNumber() {
        skipDigits();
        if (peekCharacter(0) == '.' && peekCharacter(1) != '.') {
            index++;
            skipDigits();
        }
        if (peekCharacter(0) == 'e' || peekCharacter(0) == 'E') {
            int digitOffset = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 2 : 1;
            if (isDigit(peekCharacter(digitOffset))) {
                index += digitOffset;
                skipDigits();
            }
        }
        rejectTrailingJunk("numeric literal");
        return createToken(Kind.NUMBER, text.substring(tokenStartIndex, index));
    }

    private Token scanParameter() {
        index++;
        skipDigits();
        rejectTrailingJunk("parameter");
        return createToken(Kind.PARAMETER, text.substring(tokenStartIndex + 1, index));
    }

    private void rejectTrailingJunk(String tokenDescription) {
        if (isWordStart(peekCharacter(0))) {
            throw createError("trailing junk after " + tokenDescription, index + 1);
        }
    }

    /** Joins constants that only whitespace with a line break separates. */
    private String scanString(boolean hasBackslashEscapes) {
        StringBuilder value = new StringBuilder();
        do {
            scanQuoted(value, hasBackslashEscapes, "unterminated quoted string");
        } while (skipToContinuation());
        return value.toString();
    }

    private boolean skipToContinuation() {
        int endIndex = index;
        boolean hasLineBreak = false;
        while (isWhitespace(peekCharacter(0)) || text.startsWith("--", index)) {
            hasLineBreak |= peekCharacter(0) == '\n' || peekCharacter(0) == '\r';
            index = isWhitespace(peekCharacter(0)) ? index + 1 : findLineEnd();
        }
        if (hasLineBreak && peekCharacter(0) == '\'') {
            return true;
        }
        index = endIndex;
        return false;
    }

    private String scanQuotedIdentifier() {
        StringBuilder value = new StringBuilder();
        scanQuoted(value, false, "unterminated quoted identifier");
        if (value.isEmpty()) {
            throw createError("zero-length delimited identifier", index);
        }
        return value.toString();
    }

    private void scanQuoted(StringBuilder value, boolean hasBackslashEscapes, String unterminatedMessage) {
        char quote = text.charAt(index++);
        while (index < text.length()) {
            char character = text.charAt(index++);
            if (character == quote && peekCharacter(0) != quote) {
                return;
            }
            value.append(character);
            if (character == quote) {
                index++;
            } else if (character == '\\' && hasBackslashEscapes && index < text.length()) {
                value.append(text.charAt(index++));
            }
        }
        throw createError(unterminatedMessage, text.length());
    }

    private Token scanDollarString() {
        int tagLength = 1;
        while (isWordStart(peekCharacter(tagLength)) || isDigit(peekCharacter(tagLength))) {
            tagLength++;
        }
        if (peekCharacter(tagLength) != '$') {
            return scanPunctuation("$");
        }
        int valueStartIndex = index + tagLength + 1;
        String delimiter = text.substring(index, valueStartIndex);
        int valueEndIndex = text.indexOf(delimiter, valueStartIndex);
        if (valueEndIndex < 0) {
            throw createError("unterminated dollar-quoted string", text.length());
        }
        index = valueEndIndex + delimiter.length();
        return createToken(Kind.STRING, text.substring(valueStartIndex, valueEndIndex));
    }

    /** An operator of standard characters cannot end in + or -, so that a&lt;-1 is a comparison with -1. */
    private Token scanOperator() {
        boolean isStandard = true;
        do {
            isStandard &= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(text.charAt(index++)) < 0;
            if (index - tokenStartIndex > ParserLimits.MAX_IDENTIFIER_BYTES) {
                throw createError("operator too long", index);
            }
        } while (isOperatorCharacter(peekCharacter(0)) && !isCommentStart());
        while (isStandard && index - tokenStartIndex > 1 && (peekCharacter(-1) == '+' || peekCharacter(-1) == '-')) {
            index--;
        }
        String symbol = text.substring(tokenStartIndex, index);
        return createToken(symbol.equals("=>") ? Kind.PUNCTUATION : Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol);
    }

    private void skipWhitespaceAndComments() {
        while (true) {
            if (isWhitespace(peekCharacter(0))) {
                index++;
            } else if (!isCommentStart()) {
                return;
            } else if (peekCharacter(0) == '-') {
                index = findLineEnd();
            } else {
                skipBlockComment();
            }
        }
    }

    private void skipBlockComment() {
        startToken();
        int depth = 0;
        do {
            if (index >= text.length()) {
                throw createError("unterminated /* comment", text.length());
            }
            int depthChange = text.startsWith("/*", index) ? 1 : text.startsWith("*/", index) ? -1 : 0;
            depth += depthChange;
            index += depthChange == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private int findLineEnd() {
        int endIndex = index;
        while (endIndex < text.length() && text.charAt(endIndex) != '\n' && text.charAt(endIndex) != '\r') {
            endIndex++;
        }
        return endIndex;
    }

    private void skipDigits() {
        while (isDigit(peekCharacter(0))) {
            index++;
        }
    }

    private boolean isCommentStart() {
        char first = peekCharacter(0);
        return (first == '-' && peekCharacter(1) == '-') || (first == '/' && peekCharacter(1) == '*');
    }

    private char peekCharacter(int offset) {
        return index + offset < text.length() ? text.charAt(index + offset) : 0;
    }

    private Token createToken(Kind kind, String value) {
        return new Token(kind, value, tokenStartIndex, index, tokenPosition);
    }

    private NyalaException createError(String problem, int endIndex) {
        return new NyalaException(
                SqlState.SYNTAX_ERROR, problem + " at or near \"" + getExcerpt(tokenStartIndex, endIndex) + "\"");
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordStart(char character) {
        return (character >= 'a' && character <= 'z')
                || (character >= 'A' && character <= 'Z')
                || character == '_'
                || character >= 128;
    }

    private static boolean isWhitespace(char character) {
        return character == ' ' || character == '\n' || character == '\t' || character == '\r' || character == '\f';
    }

    private static boolean isOperatorCharacter(char character) {
        return OPERATOR_CHARACTERS.indexOf(character) >= 0;
    }
}
