package io.nyala.analyzer.scope;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;

/** The rules for relation names that apply both in FROM and in a regclass literal. */
public final class RelationNames {
    private static final String CATALOG_SCHEMA = "pg_catalog";

    private RelationNames() {}

    public static List<String> addCatalogSchema(List<String> searchPath) {
        List<String> path = new ArrayList<>(searchPath);
        if (!path.contains(CATALOG_SCHEMA)) {
            path.addFirst(CATALOG_SCHEMA);
        }
        return path;
    }

    public static NyalaException createUndefinedError(QualifiedName name) {
        return new NyalaException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
}
