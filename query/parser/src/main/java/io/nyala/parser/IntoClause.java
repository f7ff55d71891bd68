package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.QueryParser.WithClause;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses SELECT INTO, whose clause is valid only in the first SELECT of a statement. */
final class IntoClause {
    private int firstSelectPosition;
    private @Nullable QualifiedName table;

    /** Parses a query after its WITH clause. Returns a CreateTableAs if it has an INTO clause. */
    Statement parseStatement(TokenStream tokens, WithClause withClause) {
        firstSelectPosition = tokens.getPosition();
        Query query = QueryParser.parseQueryAfter(tokens, withClause);
        Statement statement = table == null
                ? new Statement.Select(query)
                : new Statement.CreateTableAs(table, false, List.of(), List.of(), List.of(), query, true);
        table = null;
        return statement;
    }

    /** Parses the clause of the SELECT at selectPosition, if it has one. */
    void parseClause(TokenStream tokens, int selectPosition) {
        if (!tokens.isAt("into")) {
            return;
        }
        if (selectPosition != firstSelectPosition) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
        }
        tokens.expectTokens("into");
        boolean isTemporary = DefinitionParser.acceptTemporary(tokens);
        if (!isTemporary) {
            tokens.acceptToken("unlogged");
        }
        tokens.acceptToken("table");
        table = isTemporary ? tokens.readQualifiedName().toTemporary() : tokens.readQualifiedName();
    }
}
