package io.nyala.coordinator.system;

import io.nyala.analyzer.FunctionPrinter;
import io.nyala.analyzer.PrintedText;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.parser.SourceToken;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A row of pg_proc: a SQL function, or one of the built-in functions that pg_type refers to. Definitions are public. */
public record CatalogRoutine(long oid, int schemaId, int ownerId, SqlFunction function) {
    private static final int SQL_LANGUAGE_OID = 14;

    public static CatalogRoutine of(CatalogObject object) {
        return new CatalogRoutine(object.id(), object.parentId(), object.ownerId(), SqlFunction.decodeFunction(object));
    }

    /**
     * Whether psql would take the rest of a dump, with the rows of its tables, for a part of the function's statement. It counts
     * BEGIN and END outside parentheses, and pg_dump prints these two names without quotes.
     */
    public static boolean opensBlockInPsql(String schemaName, String functionName) {
        return schemaName.equals("begin") || functionName.equals("begin");
    }

    /** Returns the statement that creates this SQL function in the session of catalog. */
    public String formatStatement(CatalogView catalog) {
        String schemaName = getSchemaName(catalog);
        UnaryOperator<String> quoter = name -> name.equals("begin") ? "\"begin\"" : SqlQuoting.quoteIdentifier(name);
        String body = printBody(catalog).formatMarkedText("function");
        return "CREATE FUNCTION %s.%s(%s) RETURNS %s%s %s"
                .formatted(
                        quoter.apply(schemaName),
                        quoter.apply(function.name()),
                        formatParameters(),
                        function.returnType().formatDeclaration(),
                        function.isStrict() ? " STRICT" : "",
                        hasReturnBody()
                                ? formatReturn(body)
                                : "LANGUAGE sql AS " + SqlQuoting.quoteLiteral("SELECT " + body));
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
                    case "pg_get_function_sqlbody" -> routine.formatSqlBody(catalog);
                    case "pg_get_functiondef" -> routine.formatStatement(catalog);
                    default -> routine.formatParameters();
                })
                .orElse(null);
    }

    static SystemTable<CatalogRoutine> defineFunctions() {
        return SystemTable.<CatalogRoutine>ofRelations("pg_proc", 0.4, (catalog, restrictions) -> {
                    // pg_dump reads prosrc by one query per function.
                    Predicate<Object> isSelected = restrictions.getTest("oid");
                    return streamRoutines(catalog).filter(routine -> isSelected.test(routine.oid));
                })
                .addColumns("oid oid", CatalogRoutine::oid)
                .addColumns("proname name", routine -> routine.function.name())
                .addLookups("prosrc text", (catalog, routine) -> routine.formatSource(catalog))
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
                        "proargtypes oidvector",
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
                                new SqlFunction(
                                        name,
                                        List.of(),
                                        List.of(),
                                        DataType.UNKNOWN,
                                        true,
                                        name,
                                        Map.of(),
                                        SqlFunction.BodyForm.QUOTED,
                                        Map.of()))),
                catalog.getSnapshot().getObjects().getObjectsById().values().stream()
                        .filter(object -> object.kind() == ObjectKind.FUNCTION)
                        .map(CatalogRoutine::of));
    }

    private boolean isBuiltIn() {
        return schemaId == SystemSchema.PG_CATALOG.toSchema().id();
    }

    private boolean hasReturnBody() {
        return function.bodyForm() == SqlFunction.BodyForm.RETURN;
    }

    private String getSchemaName(CatalogView catalog) {
        return catalog.getSnapshot().findSchema(schemaId).orElseThrow().name();
    }

    private PrintedText printBody(CatalogView catalog) {
        return FunctionPrinter.formatBody(CatalogRelation.createPrintingContext(catalog), (int) oid, function);
    }

    private String formatSource(CatalogView catalog) {
        return isBuiltIn() || hasReturnBody()
                ? function.bodyText()
                : "SELECT " + printBody(catalog).formatMarkedText("function");
    }

    /** Returns null for a quoted body. pg_dump asks for that of each function that it dumps, and then prints prosrc. */
    private @Nullable String formatSqlBody(CatalogView catalog) {
        String schemaName = getSchemaName(catalog);
        String qualifiedName = schemaName + "." + function.name();
        if (opensBlockInPsql(schemaName, function.name()) && DumpedDefinitions.isDumping(catalog)) {
            throw new NyalaException(
                            SqlState.RESERVED_NAME,
                            "function " + qualifiedName
                                    + " cannot be dumped, because psql takes \"begin\" for a keyword")
                    .withHint("Rename the schema, or replace the function with one of another name.");
        }
        String body = DumpedDefinitions.getText(catalog, printBody(catalog), "function", qualifiedName);
        return hasReturnBody() ? formatReturn(body) : null;
    }

    /** The parentheses keep psql from counting a parameter or field named "begin". */
    private static String formatReturn(String body) {
        List<SourceToken> tokens = SourceToken.listTokens(body);
        int depth = 0;
        for (SourceToken token : tokens.subList(0, tokens.size() - 2)) {
            depth += token.syntax().equals("(") ? 1 : token.syntax().equals(")") ? -1 : 0;
            if (depth == 0) {
                break;
            }
        }
        return depth > 0 ? "RETURN " + body : "RETURN (" + body + ")";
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
