package io.nyala.function.library;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.registry.Declaration;
import io.nyala.function.registry.Declarations;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The functions that SessionFunctions implements, and catalog functions whose result is a constant in this system. */
final class SessionFunctionFamily {
    static final Declarations FUNCTIONS = new Declarations();
    private static final int NAME_BYTES = 64;

    static {
        declareSessionState();
        declareCatalogLookups();
        declarePrivileges();
        declareConstants();
        FUNCTIONS
                .declareStable("pg_typeof(anycomparable) regtype", "The type of the argument.")
                .rewriteCall(arguments ->
                        new Literal((long) arguments.getFirst().type().getOid(), DataType.of(TypeKind.REGTYPE)));
        FUNCTIONS
                .declareStable(
                        "pg_encoding_to_char(int4) name",
                        "The name of an encoding. The only encoding is UTF8, number 6.")
                .evaluateRows(row -> row.getLong(0) == 6 ? "UTF8" : "");
        FUNCTIONS
                .declareStable("pg_char_to_encoding(name) int4", "6 for UTF8, and otherwise -1.")
                .evaluateRows(row -> row.getString(0).matches("(?i)utf-?8") ? 6L : -1L);
        FUNCTIONS
                .declareStable("$name_byte(name, int4) char", "name[index], counted from 0.")
                .evaluateRows(row -> {
                    byte[] bytes = Arrays.copyOf(row.getString(0).getBytes(UTF_8), NAME_BYTES);
                    long index = row.getLong(1);
                    return index < 0 || index >= bytes.length ? null : InternalChars.fromByte(bytes[(int) index]);
                });
        FUNCTIONS
                .declareStable(
                        "pg_options_to_table(text[]) record",
                        "Splits each name=value into option_name and option_value.")
                .bindSetFunction(types -> new BoxedSetFunction(
                        types,
                        List.of("option_name", "option_value"),
                        List.of(DataType.TEXT, DataType.TEXT),
                        true,
                        row -> ((List<?>) row.getValue(0))
                                .stream()
                                        .filter(Objects::nonNull)
                                        .map(option -> Arrays.asList(
                                                Arrays.copyOf(option.toString().split("=", 2), 2)))
                                        .iterator()));
        FUNCTIONS
                .declareStable(
                        "pg_get_keywords() record",
                        "The words that are restricted as identifiers: word, catcode and catdesc.")
                .markSessionDependent()
                .bindSetFunction(types -> new BoxedSetFunction(
                        types,
                        List.of("word", "catcode", "catdesc"),
                        List.of(DataType.TEXT, DataType.of(TypeKind.INTERNAL_CHAR), DataType.TEXT),
                        true,
                        row -> ((List<?>) requireNonNull(invokeFunction("pg_get_keywords", row))).iterator()));
    }

    private SessionFunctionFamily() {}

    private static void declareSessionState() {
        declareDelegate("version() text", "The server version, in PostgreSQL's format.");
        declareDelegate("current_database current_catalog() name", "The name of the database.");
        declareDelegate("current_schema() name", "The first schema of the search path that exists.");
        declareDelegate(
                "current_schemas(bool) name[]", "The schemas of the search path, optionally with the implicit ones.");
        declareDelegate("current_user current_role user() name", "The role whose privileges apply.");
        declareDelegate("session_user() name", "The role that logged in.");
        declareDelegate("pg_backend_pid() int4", "The number of the session.");
        declareDelegate("pg_my_temp_schema() oid", "The session's temporary schema, or 0 if it has none yet.");
        declareDelegate("metadata_version() int8", "The metadata version that the statement reads.");
        declareDelegate(
                "current_setting(text, bool?) text", "The value of a setting. With true, NULL for an unknown name.");
        declareVolatileDelegate(
                        "set_config(text, text, bool) text",
                        "Changes a setting, for the transaction only if the third argument is true.")
                .acceptNulls();
        declareVolatileDelegate(
                "pg_cancel_backend(int4) bool",
                "Cancels the running statement of the session with this pid in pg_stat_activity, on any worker.");
        declareVolatileDelegate(
                "pg_terminate_backend(int4) bool",
                "Ends the session with this pid, on any worker, and rolls back its transaction.");
        declareVolatileDelegate("cancel_query(text) bool", "Cancels the query with this id in system.queries.");
        declareDelegate(
                "has_load_label(regclass, text) bool",
                "Whether a load with this label has been committed to the table.");
        declareDelegate(
                "producer_sequence(text) int8",
                "The last committed number of a producer of the session's user, or NULL.");
    }

    private static void declareCatalogLookups() {
        declareDelegate("format_type(oid, int4) text", "The SQL name of a type with its modifier.")
                .acceptNulls();
        declareDelegate("to_regclass(text) regclass", "The relation of this name, or NULL.");
        declareDelegate("to_regtype(text) regtype", "The type of this name, or NULL.");
        declareDelegate("to_regnamespace(text) regnamespace", "The schema of this name, or NULL.");
        declareDelegate(
                "obj_description shobj_description(oid, name?) text",
                "The comment on an object of the named catalog table.");
        declareDelegate("col_description(oid, int4) text", "The comment on a column, by its relation and number.");
        declareDelegate("acldefault(char, oid) text[]", "The privileges on a new object of a kind and an owner.");
        declareDelegate("pg_get_userbyid(oid) name", "The name of a role.");
        declareDelegate(
                "pg_table_is_visible pg_type_is_visible pg_function_is_visible(oid) bool",
                "Whether the search path finds the object by its name alone.");
        declareDelegate("pg_get_viewdef(N, bool?) text for oid text", "The query of a view.");
        declareDelegate(
                "pg_get_indexdef(oid, int4?, bool?) text",
                "The definition of an index or a rollup, or its column with a number.");
        declareDelegate(
                "pg_get_function_result pg_get_function_arguments pg_get_function_identity_arguments pg_get_function_sqlbody pg_get_functiondef(oid) text",
                "A part or all of the definition of a SQL function.");
        declareDelegate("pg_get_partkeydef(oid) text", "For pg_dump, the source of an external table.");
        declareDelegate(
                "pg_table_size pg_relation_size pg_total_relation_size(regclass) int8",
                "The bytes of one replica of a table's files.");
        for (String signature : List.of("N) int8 for regclass name oid text", "regclass, text) bool")) {
            declareDelegate(
                            "$call_in_view(int4[], text, " + signature,
                            "The named function, as the roles with these ids may see its result too.")
                    .markInternal();
        }
        declareDelegate("pg_database_size(N) int8 for name oid", "The bytes of one replica of all tables.");
    }

    private static void declarePrivileges() {
        declareDelegate(
                "row_security_active(N) bool for text oid",
                "Whether the policies of a table apply to the current role.");
        for (String user : List.of("", "name, ", "oid, ")) {
            List<Declaration> declarations = List.of(
                    declareDelegate(
                            "has_table_privilege has_any_column_privilege has_schema_privilege has_database_privilege("
                                    + user + "N, text) bool for text oid",
                            "Whether a role has any of the listed privileges on an object. A role may be given as a first argument."),
                    declareDelegate(
                            "has_column_privilege(" + user + "N, text, text) bool for text oid",
                            "As has_table_privilege, for a column name."),
                    declareDelegate(
                            "has_column_privilege(" + user + "N, int2, text) bool for text oid",
                            "As has_table_privilege, for a column number."),
                    declareDelegate(
                            "pg_has_role(" + user + "N, text) bool for name oid",
                            "Whether a role is a member of another."));
            if (!user.isEmpty()) {
                declarations.forEach(Declaration::markInternal);
            }
        }
    }

    private static void declareConstants() {
        String absentObject = "NULL: no such object can exist.";
        declareDelegate(
                "pg_get_expr(text, oid, bool?) text",
                "The first argument, since pg_catalog stores expressions as text.");
        declareDelegate("pg_get_constraintdef(oid, bool?) text", "The definition of a primary key.");
        declareConstant("pg_get_ruledef pg_get_triggerdef(oid, bool?) text", absentObject, null);
        declareConstant("pg_get_serial_sequence(text, text) text", absentObject, null);
        declareConstant(
                "pg_get_statisticsobjdef pg_get_statisticsobjdef_columns pg_tablespace_location(oid) text",
                absentObject,
                null);

        declareConstant(
                "pg_collation_is_visible pg_operator_is_visible pg_opclass_is_visible pg_opfamily_is_visible "
                        + "pg_conversion_is_visible pg_statistics_obj_is_visible pg_ts_config_is_visible(oid) bool",
                "True: all such objects are in pg_catalog.",
                true);
        FUNCTIONS
                .declareStable("pg_partition_ancestors(regclass) regclass", "No rows: a partition is not a table.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "relid", _ -> DataType.of(TypeKind.REGCLASS), _ -> Collections.emptyIterator()));
        FUNCTIONS
                .declareStable("pg_available_extensions() record", "No rows: no extension can be installed.")
                .bindSetFunction(types -> new BoxedSetFunction(
                        types,
                        List.of("name", "default_version", "comment"),
                        List.of(DataType.of(TypeKind.NAME), DataType.TEXT, DataType.TEXT),
                        true,
                        _ -> Collections.emptyIterator()));
        declareConstant("pg_relation_is_publishable(regclass) bool", "False: there is no logical replication.", false);
        declareConstant("pg_indexes_size(regclass) int8", "0. system.indexes has the sizes of indexes.", 0L);
        declareConstant("pg_advisory_unlock_all() text", "An empty text: there are no advisory locks.", "");
        declareConstant("pg_is_in_recovery() bool", "False: every worker accepts writes.", false);

        declareConstant(
                "pg_is_other_temp_schema(oid) bool", "False: a session sees only its own temporary schema.", false);
        declareConstant("pg_client_encoding getdatabaseencoding() name", "UTF8.", "UTF8");
    }

    private static Declaration declareDelegate(String signature, String description) {
        return declareVolatileDelegate(signature, description).markStable();
    }

    private static Declaration declareVolatileDelegate(String signature, String description) {
        Declaration declaration = FUNCTIONS.declare(signature, description).markSessionDependent();
        declaration.bindKernel(
                site -> new RowKernel(site, declaration.isStrict(), row -> invokeFunction(site.name(), row)));
        return declaration;
    }

    private static void declareConstant(String signature, String description, @Nullable Object value) {
        FUNCTIONS.declareStable(signature, description).markInfallible().evaluateRows(_ -> value);
    }

    private static @Nullable Object invokeFunction(String name, Row row) {
        return row.getContext().sessionFunctions().invokeFunction(name, row.getValues());
    }
}
