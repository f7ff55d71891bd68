package io.nyala.parser;

/**
 * A lexical unit.
 *
 * @param text the value: words in lower case, and strings and quoted identifiers without quotes and escapes
 * @param startIndex the index of the first char in the source text
 * @param position the 1-based position of the first character, in code points
 */
record Token(Kind kind, String text, int startIndex, int endIndex, int position) {
    enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns the text by which the grammar matches this token, or "" if only its kind matters. */
    String getSyntax() {
        return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? text : "";
    }

    /** Whether this token can name a column, a table or a schema. */
    boolean isIdentifier() {
        return kind == Kind.QUOTED_IDENTIFIER
                || (kind == Kind.WORD && !Keywords.isReserved(text) && !Keywords.isFunctionNameOnly(text));
    }

    /** Whether this token can follow AS or a dot, where reserved words are allowed. */
    boolean isLabel() {
        return kind == Kind.QUOTED_IDENTIFIER || kind == Kind.WORD;
    }
}
