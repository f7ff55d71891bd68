package io.nyala.parser;

import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** Parses REFRESH MATERIALIZED VIEW, and CREATE MATERIALIZED VIEW from its second word. */
final class MaterializedViewParser {
    private MaterializedViewParser() {}

    static Statement parseCreate(TokenStream tokens) {
        tokens.expectTokens("materialized", "view");
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        QualifiedName name = tokens.readQualifiedName();
        List<String> columnNames = tokens.readOptionalColumnNames();
        CreateTableParser.Layout layout = CreateTableParser.parseLayout(tokens, name);
        tokens.expectTokens("as");
        Token firstToken = tokens.peekToken();
        Query query = QueryParser.parseQuery(tokens);
        String queryText = tokens.getTextFrom(firstToken);
        return new Statement.CreateMaterializedView(
                new Statement.CreateTableAs(
                        name,
                        ifNotExists,
                        columnNames,
                        layout.partitionColumns(),
                        layout.sortColumns(),
                        query,
                        parseHasData(tokens)),
                queryText);
    }

    /** CONCURRENTLY has no effect, since a refresh never blocks a reader. */
    static Statement parseRefresh(TokenStream tokens) {
        tokens.expectTokens("refresh", "materialized", "view");
        tokens.acceptToken("concurrently");
        return new Statement.RefreshMaterializedView(tokens.readQualifiedName(), parseHasData(tokens));
    }

    private static boolean parseHasData(TokenStream tokens) {
        return tokens.acceptSequence("with", "data") || !tokens.acceptSequence("with", "no", "data");
    }
}
