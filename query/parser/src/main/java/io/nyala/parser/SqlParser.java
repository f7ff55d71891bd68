package io.nyala.parser;

import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.TypeName;
import java.util.List;

/** Parses PostgreSQL's dialect. Errors are NyalaExceptions with a position. All methods are thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class SqlParser {
    private SqlParser() {}

    /** Returns no entry for an empty statement, so text of only comments and semicolons gives an empty list. */
    public static List<ParsedStatement> parseStatements(String text) {
        throw new UnsupportedOperationException(text);
    }

    public static Query parseQuery(String text) {
        throw new UnsupportedOperationException(text);
    }

    public static TypeName parseTypeName(String text) {
        throw new UnsupportedOperationException(text);
    }
}
