package io.nyala.coordinator.system;

import io.nyala.analyzer.FunctionPrinter;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A row of pg_proc: a SQL function, or one of the built-in functions that pg_type refers to. Definitions are public. */
public record CatalogRoutine(long oid, int schemaId, int ownerId, SqlFunction function) {
    private static final int SQL_LANGUAGE_OID = 14;

    public static CatalogRoutine of(CatalogObject object) {
        return new CatalogRoutine(object.id(), object.parentId(), object.ownerId(), SqlFunction.decodeFunction(object));
    }

    /** Returns the statement that creates this SQL function in the session of catalog. */
    public String formatStatement(CatalogView catalog) {
        return "CREATE FUNCTION %s.%s(%s) RETURNS %s%s %s"
                .formatted(
                        SqlQuoting.quoteIdentifier(catalog.getSnapshot()
                                .findSchema(schemaId)
                                .orElseThrow()
                                .name()),
                        SqlQuoting.quoteIdentifier(function.name()),
                        formatParameters(),
                        function.returnType().formatDeclaration(),
                        function.isStrict() ? " STRICT" : "",
                        formatBody(catalog));
    }

    /** Implements pg_function_is_visible and the functions whose names start with pg_get_function. */
    static @Nullable Object invokeFunction(CatalogView catalog, String name, long oid) {
        Optional<CatalogRoutine> found = catalog.getSnapshot()
                .getObjects()
                .findObject((int) oid)
                .filter(object -> object.kind() == ObjectKind.FUNCTION)
                .map(CatalogRoutine::of);
        if (name.equals("pg_function_is_visible")) {
            return found.isEmpty()
                    || catalog.getSearchedSchemas().stream().anyMatch(schema -> schema.id() == found.get().schemaId);
        }
        return found.map(routine -> switch (name) {
                    case "pg_get_function_result" ->
                        routine.function.returnType().formatDeclaration();
                    case "pg_get_function_sqlbody" -> routine.formatBody(catalog);
                    case "pg_get_functiondef" -> routine.formatStatement(catalog);
                    default -> routine.formatParameters();
                })
                .orElse(null);
    }

    static SystemTable<CatalogRoutine> defineFunctions() {
        return SystemTable.ofSmall("pg_proc", CatalogRoutine::streamRoutines)
                .addColumns("oid oid", CatalogRoutine::oid)
                .addColumns("proname name", routine -> routine.function.name())
                .addColumns("prosrc text", routine -> routine.function.bodyText())
                .addColumns("pronamespace oid", CatalogRoutine::schemaId)
                .addColumns("proowner oid", CatalogRoutine::ownerId)
                .addColumns("prolang oid", routine -> routine.isBuiltIn() ? 0 : SQL_LANGUAGE_OID)
                .addConstants("provariadic oid", 0)
                .addColumns(
                        "prorettype oid",
                        routine -> routine.isBuiltIn()
                                ? 0
                                : routine.function.returnType().getOid())
                .addColumns(
                        "pronargs int2",
                        routine -> routine.function.parameterTypes().size())
                .addConstants("pronargdefaults int2", 0)
                .addColumns(
                        "proargtypes oid[]",
                        routine -> routine.function.parameterTypes().stream()
                                .map(type -> (long) type.getOid())
                                .toList())
                .addConstants("prokind char", "f")
                // The body's own volatility counts, and is not known here.
                .addColumns("provolatile char", routine -> routine.isBuiltIn() ? "i" : "v")
                .addConstants("proparallel char", "s")
                .addConstants("prosecdef proleakproof proretset bool", false)
                .addColumns("proisstrict bool", routine -> routine.function.isStrict())
                .addConstants("procost float4", 100.0)
                .addConstants("prorows float4", 0.0)
                .addNulls("proallargtypes oid[], proargmodes char[]")
                .addColumns(
                        "proargnames text[]",
                        routine -> routine.function.parameterNames().stream().allMatch(String::isEmpty)
                                ? null
                                : routine.function.parameterNames())
                .addNulls("proconfig proacl text[], proargdefaults probin text, protrftypes oid[]")
                .addConstants("prosupport regproc", 0);
    }

    static SystemTable<String> defineLanguages() {
        return SystemTable.ofSmall("pg_language", _ -> Stream.of("sql"))
                .addConstants("oid oid", SQL_LANGUAGE_OID)
                .addConstants("lanowner oid", Role.ADMINISTRATOR_ID)
                .addConstants("lanplcallfoid laninline lanvalidator oid", 0)
                .addColumns("lanname name", name -> name)
                .addConstants("lanispl bool", false)
                .addConstants("lanpltrusted bool", true)
                .addNulls("lanacl text[]");
    }

    static Stream<CatalogRoutine> streamRoutines(CatalogView catalog) {
        return Stream.concat(
                CatalogTypes.FUNCTION_NAMES.stream()
                        .map(name -> new CatalogRoutine(
                                CatalogTypes.findFunctionOid(name).orElseThrow(),
                                SystemSchema.PG_CATALOG.toSchema().id(),
                                Role.ADMINISTRATOR_ID,
                                new SqlFunction(name, List.of(), List.of(), DataType.UNKNOWN, true, name, Map.of()))),
                catalog.getSnapshot().getObjects().getObjectsById().values().stream()
                        .filter(object -> object.kind() == ObjectKind.FUNCTION)
                        .map(CatalogRoutine::of));
    }

    private boolean isBuiltIn() {
        return schemaId == SystemSchema.PG_CATALOG.toSchema().id();
    }

    private String formatBody(CatalogView catalog) {
        return "RETURN " + FunctionPrinter.formatBody(CatalogRelation.createPrintingContext(catalog), function);
    }

    private String formatParameters() {
        StringJoiner parameters = new StringJoiner(", ");
        for (int index = 0; index < function.parameterNames().size(); index++) {
            String name = function.parameterNames().get(index);
            parameters.add((name.isEmpty() ? "" : SqlQuoting.quoteIdentifier(name) + " ")
                    + function.parameterTypes().get(index).formatDeclaration());
        }
        return parameters.toString();
    }
}
