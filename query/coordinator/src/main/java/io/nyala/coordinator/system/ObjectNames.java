package io.nyala.coordinator.system;

import io.nyala.analyzer.Analyzer;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.QualifiedName;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** Conversions between OIDs and the names of relations, types, schemas and functions. */
record ObjectNames(CatalogView catalog) {
    /** No value has this type, but clients name it to exclude trigger functions. */
    private static final int TRIGGER_TYPE_OID = 2279;

    Optional<CatalogRelation> findRelation(String text) {
        return catalog.findAnyRelation(parseName(text));
    }

    CatalogRelation getRelation(String text) {
        return findRelation(text).orElseThrow(() -> CatalogView.createUndefinedRelationError(parseName(text)));
    }

    Optional<String> formatRelation(long oid) {
        return catalog.findAnyRelation(oid)
                .map(relation -> (catalog.isVisible(relation)
                                ? ""
                                : SqlQuoting.quoteIdentifier(relation.schema().name()) + ".")
                        + SqlQuoting.quoteIdentifier(relation.name()));
    }

    Optional<Schema> findSchema(String name) {
        return catalog.streamSchemas()
                .filter(schema -> schema.name().equals(name))
                .findFirst();
    }

    Optional<Schema> findSchema(long oid) {
        return catalog.streamSchemas().filter(schema -> schema.id() == oid).findFirst();
    }

    Schema getSchema(String name) {
        return findSchema(name)
                .orElseThrow(() ->
                        new NyalaException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist"));
    }

    static long getTypeOid(String text) {
        return text.matches("(pg_catalog\\.)?trigger")
                ? TRIGGER_TYPE_OID
                : Analyzer.resolveType(SqlParser.parseTypeName(text)).getOid();
    }

    static Optional<Long> findTypeOid(String text) {
        try {
            return Optional.of(getTypeOid(text));
        } catch (NyalaException e) {
            return Optional.empty();
        }
    }

    static long getFunctionOid(String text) {
        return CatalogTypes.findFunctionOid(parseName(text).getName())
                .orElseThrow(() ->
                        new NyalaException(SqlState.UNDEFINED_FUNCTION, "function \"" + text + "\" does not exist"));
    }

    /** Implements the input function of an OID alias type, which accepts a number as well as a name. */
    static long parseOid(String text, ToLongFunction<String> resolver) {
        if (text.matches("\\d{1,9}")) {
            return Long.parseLong(text);
        }
        return text.equals("-") ? 0 : resolver.applyAsLong(text);
    }

    /** Implements the output function of an OID alias type, which prints an unknown OID as a number. */
    static String formatOid(long oid, LongFunction<Optional<String>> formatter) {
        return oid == 0 ? "-" : formatter.apply(oid).orElse(Long.toString(oid));
    }

    static QualifiedName parseName(String text) {
        try {
            return new QualifiedName(SqlParser.parseQualifiedName(text).parts(), 0);
        } catch (NyalaException e) {
            throw new NyalaException(SqlState.INVALID_NAME, "invalid name syntax: \"" + text + "\"", e);
        }
    }
}
