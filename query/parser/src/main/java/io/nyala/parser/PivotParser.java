package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.PivotEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Parses the PIVOT and UNPIVOT clauses that follow an item of FROM. Neither word is reserved. */
final class PivotParser {
    private PivotParser() {}

    /** Tells a clause from an alias of that name with a list of column names. */
    static boolean isAtClause(TokenStream tokens) {
        if (tokens.isAtSequence("pivot", "(")) {
            return tokens.peekToken(3).getSyntax().equals("(");
        }
        return tokens.isAtSequence("unpivot", "include", "nulls")
                || tokens.isAtSequence("unpivot", "exclude", "nulls")
                || tokens.isAtSequence("unpivot", "(", "(")
                || (tokens.isAtSequence("unpivot", "(")
                        && tokens.peekToken(3).getSyntax().equals("for"));
    }

    static TableReference parseClause(TokenStream tokens, TableReference source) {
        int position = tokens.getPosition();
        return tokens.expectAny("pivot", "unpivot").equals("pivot")
                ? parsePivot(tokens, source, position)
                : parseUnpivot(tokens, source, position);
    }

    private static TableReference parsePivot(TokenStream tokens, TableReference source, int position) {
        tokens.expectTokens("(");
        List<SelectItem> aggregates = new ArrayList<>();
        do {
            Token firstToken = tokens.peekToken();
            SelectItem item = SelectParser.parseItem(tokens);
            boolean needsName = item.alias() == null && (!aggregates.isEmpty() || tokens.isAt(","));
            aggregates.add(
                    new SelectItem(item.expression(), needsName ? tokens.getTextFrom(firstToken) : item.alias()));
        } while (tokens.acceptToken(","));
        tokens.expectTokens("for");
        List<TableReference.PivotKey> keys = new ArrayList<>();
        do {
            List<SqlExpression> columns = parseOneOrList(tokens, PivotParser::parseColumn);
            keys.add(new TableReference.PivotKey(
                    columns, parseEntries(tokens, columns.size(), PivotParser::parseValue)));
        } while (!tokens.isAt(")") && !tokens.isAt("group"));
        List<SqlExpression> groupBy =
                tokens.acceptSequence("group", "by") ? tokens.parseList(PivotParser::parseColumn) : List.of();
        tokens.expectTokens(")");
        return new TableReference.Pivot(source, aggregates, keys, groupBy, FromParser.parseAlias(tokens), position);
    }

    private static TableReference parseUnpivot(TokenStream tokens, TableReference source, int position) {
        boolean includesNulls = !tokens.acceptSequence("exclude", "nulls") && tokens.acceptSequence("include", "nulls");
        tokens.expectTokens("(");
        List<String> valueNames = parseOneOrList(tokens, TokenStream::readIdentifier);
        tokens.expectTokens("for");
        String labelName = tokens.readIdentifier();
        List<PivotEntry> entries = parseEntries(tokens, valueNames.size(), PivotParser::parseColumn);
        tokens.expectTokens(")");
        return new TableReference.Unpivot(
                source, includesNulls, valueNames, labelName, entries, FromParser.parseAlias(tokens), position);
    }

    private static List<PivotEntry> parseEntries(
            TokenStream tokens, int valueCount, Function<TokenStream, SqlExpression> valueParser) {
        tokens.expectTokens("in");
        return tokens.parseParenthesizedList(_ -> {
            tokens.rejectFeature("a PIVOT or UNPIVOT whose IN list is not written out", "select", "any", "*");
            List<SqlExpression> values = parseOneOrList(tokens, valueParser);
            if (values.size() != valueCount) {
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR,
                        "each entry of this IN list needs %d values, not %d".formatted(valueCount, values.size()));
            }
            String name =
                    values.stream().map(value -> deriveName(tokens, value)).collect(Collectors.joining("_"));
            if (tokens.acceptToken("as") || tokens.peekToken().isIdentifier()) {
                name = tokens.isAt(Token.Kind.STRING) ? tokens.readText(Token.Kind.STRING) : tokens.readLabel();
            }
            return new PivotEntry(values, name);
        });
    }

    private static String deriveName(TokenStream tokens, SqlExpression value) {
        return switch (value) {
            case Constant constant -> constant.kind() == ConstantKind.NULL ? "NULL" : constant.text();
            case ColumnReference column -> column.parts().getLast();
            case SqlExpression.TypeCast cast
            when cast.operand() instanceof Constant -> deriveName(tokens, cast.operand());
            default -> throw tokens.createUnsupportedError("a value of PIVOT that is not a constant");
        };
    }

    /** As in DuckDB, an identifier stands for its text. */
    private static SqlExpression parseValue(TokenStream tokens) {
        Token firstToken = tokens.peekToken();
        SqlExpression value = ExpressionParser.parseExpression(tokens);
        if (value instanceof ColumnReference name) {
            String text = firstToken.kind() == Token.Kind.QUOTED_IDENTIFIER
                    ? String.join(".", name.parts())
                    : tokens.getTextFrom(firstToken);
            return new Constant(ConstantKind.STRING, text, name.position());
        }
        return value;
    }

    private static SqlExpression parseColumn(TokenStream tokens) {
        QualifiedName name = tokens.readQualifiedName();
        return new ColumnReference(name.parts(), name.position());
    }

    private static <T> List<T> parseOneOrList(TokenStream tokens, Function<TokenStream, T> parser) {
        return tokens.isAt("(") ? tokens.parseParenthesizedList(parser) : List.of(parser.apply(tokens));
    }
}
