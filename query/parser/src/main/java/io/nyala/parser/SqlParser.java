package io.nyala.parser;

import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Parses PostgreSQL's dialect. Errors are NyalaExceptions with a position. All methods are thread-safe. */
public final class SqlParser {
    private SqlParser() {}

    /** Returns no entry for an empty statement, so text of only comments and semicolons gives an empty list. */
    public static List<ParsedStatement> parseStatements(String text) {
        TokenStream tokens = new TokenStream(text);
        List<ParsedStatement> statements = new ArrayList<>();
        while (!tokens.isAt(Kind.END)) {
            if (!tokens.acceptToken(";")) {
                statements.add(StatementParser.parseStatementWithText(tokens));
                if (!tokens.isAtStatementEnd()) {
                    throw tokens.createSyntaxError();
                }
            }
        }
        return statements;
    }

    public static Query parseQuery(String text) {
        return parseWholeText(text, QueryParser::parseQuery);
    }

    public static SqlExpression parseExpression(String text) {
        return parseWholeText(text, ExpressionParser::parseExpression);
    }

    public static TypeName parseTypeName(String text) {
        return parseWholeText(text, TypeParser::parseType);
    }

    public static QualifiedName parseQualifiedName(String text) {
        return parseWholeText(text, TokenStream::readQualifiedName);
    }

    private static <T> T parseWholeText(String text, Function<TokenStream, T> parser) {
        TokenStream tokens = new TokenStream(text);
        T result = parser.apply(tokens);
        if (!tokens.isAt(Kind.END)) {
            throw tokens.createSyntaxError();
        }
        return result;
    }
}
