package io.nyala.coordinator.system;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.PgTypes;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.LoadLabels;
import io.nyala.metadata.state.ProducerSequences;
import io.nyala.parser.Keywords;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions that read the session or its snapshot. Their signatures are declared in the function registry. */
record CatalogFunctions(CatalogView catalog) {
    /** SET checks these against the roles or the transaction. */
    private static final Set<Setting> STATEMENT_ONLY_SETTINGS = Set.of(
            Setting.ROLE, Setting.SESSION_AUTHORIZATION, Setting.TRANSACTION_ISOLATION, Setting.TRANSACTION_READ_ONLY);

    @Nullable
    Object invokeFunction(String name, List<Object> arguments) {
        if (name.equals("pg_has_role") || name.endsWith("_privilege")) {
            return new PrivilegeFunctions(catalog).invokeFunction(name, arguments);
        }
        if (name.equals("row_security_active")) {
            return new PrivilegeFunctions(catalog).isRowSecurityActive(arguments.getFirst());
        }
        if (name.equals("$call_in_view")) {
            List<Integer> ownerIds = ((List<?>) arguments.getFirst())
                    .stream().map(id -> ((Long) id).intValue()).toList();
            return new CatalogFunctions(catalog.withViewOwners(ownerIds))
                    .invokeFunction((String) arguments.get(1), arguments.subList(2, arguments.size()));
        }
        if (arguments.isEmpty()) {
            return invokeWithoutArgument(name);
        }
        return switch (arguments.getFirst()) {
            case null -> null;
            case Long oid -> invokeWithOid(name, oid, arguments);
            case String text -> invokeWithText(name, text, arguments);
            case Boolean includesImplicit when name.equals("current_schemas") -> getCurrentSchemas(includesImplicit);
            default -> throw createUnknownFunctionError(name);
        };
    }

    private @Nullable Object invokeWithoutArgument(String name) {
        return switch (name) {
            case "version" ->
                "PostgreSQL " + Setting.SERVER_VERSION.getDefaultValue() + " (Nyala) on Java "
                        + Runtime.version().feature();
            case "current_database", "current_catalog" -> CatalogView.DATABASE_NAME;
            case "current_schema" ->
                getCurrentSchemas(false).stream().findFirst().orElse(null);
            case "current_user", "current_role", "user" -> catalog.getRole().name();
            case "session_user" -> catalog.getSessionRole().name();
            case "metadata_version" -> catalog.getSnapshot().getVersion();
            case "pg_backend_pid" -> Long.valueOf(catalog.getEnvironment().processId());
            case "pg_my_temp_schema" -> Long.valueOf(catalog.hasTemporarySchema() ? Schema.TEMPORARY.id() : 0);
            case "pg_get_keywords" ->
                Keywords.listRestrictedWords().stream()
                        .map(word -> Keywords.isReserved(word)
                                ? List.of(word, "R", "reserved")
                                : List.of(word, "T", "reserved (can be function or type name)"))
                        .toList();
            default -> throw createUnknownFunctionError(name);
        };
    }

    private @Nullable Object invokeWithOid(String name, long oid, List<Object> arguments) {
        ObjectNames names = new ObjectNames(catalog);
        return switch (name) {
            case "regclassout" -> ObjectNames.formatOid(oid, names::formatRelation);
            case "regtypeout" ->
                ObjectNames.formatOid(oid, _ -> PgTypes.findType(oid).map(DataType::toString));
            case "regnamespaceout" ->
                ObjectNames.formatOid(
                        oid, _ -> names.findSchema(oid).map(schema -> SqlQuoting.quoteIdentifier(schema.name())));
            case "regprocout" -> ObjectNames.formatOid(oid, CatalogTypes::findFunctionName);
            case "format_type" ->
                PgTypes.findType(oid)
                        .map(type -> arguments.getLast() instanceof Long modifier
                                ? PgTypes.applyModifier(type, modifier.intValue())
                                        .formatDeclaration()
                                : type.toString())
                        .orElse(oid == 0 ? "-" : "???");
            case "obj_description", "shobj_description" ->
                Comments.findObjectComment(
                        catalog.getSnapshot(),
                        (int) oid,
                        arguments.getLast() instanceof String catalogName ? catalogName : null);
            case "col_description" ->
                Comments.findRelationComment(catalog.getSnapshot(), (int) oid, ((Long) arguments.getLast()).intValue());
            case "pg_get_userbyid" -> catalog.getRoleName((int) oid);
            case "pg_table_is_visible" ->
                catalog.findAnyRelation(oid)
                        .map(catalog::isVisible)
                        .or(() -> CatalogIndex.findIndex(catalog.getSnapshot(), oid)
                                .map(index ->
                                        catalog.isVisible(CatalogRelation.of(catalog.getSnapshot(), index.table()))))
                        .orElse(null);
            case "pg_get_partkeydef" ->
                catalog.findAnyRelation(oid)
                        .map(relation -> relation.formatDumpedSource(catalog))
                        .orElse(null);
            case "pg_get_indexdef" ->
                CatalogIndex.findIndex(catalog.getSnapshot(), oid)
                        .map(index -> arguments.size() == 1
                                ? index.formatStatements(catalog)
                                : index.formatDescription(catalog, (Long) arguments.get(1)))
                        .orElse(null);
            case "pg_function_is_visible",
                    "pg_get_function_result",
                    "pg_get_function_arguments",
                    "pg_get_function_identity_arguments",
                    "pg_get_function_sqlbody",
                    "pg_get_functiondef" -> CatalogRoutine.invokeFunction(catalog, name, oid);
            case "pg_get_constraintdef" ->
                catalog.findAnyRelation(oid)
                        .map(ConstraintTables::formatDefinition)
                        .orElse(null);
            case "pg_type_is_visible" -> PgTypes.findType(oid).map(_ -> true).orElse(null);
            case "pg_get_viewdef" ->
                catalog.findAnyRelation(oid)
                        .map(relation -> relation.formatViewStatement(catalog))
                        .orElse(null);
            case "pg_table_size", "pg_relation_size", "pg_total_relation_size" ->
                catalog.findAnyRelation(oid)
                        .map(relation -> relation.getVisibleSizeBytes(catalog))
                        .orElse(null);
            case "pg_database_size" -> getDatabaseSize();
            case "pg_terminate_backend" -> catalog.getVisibleQueries().terminateBackend((int) oid);
            case "pg_cancel_backend" -> catalog.getVisibleQueries().cancelBackend((int) oid);
            case "has_load_label" -> hasLoadLabel((int) oid, (String) arguments.getLast());
            default -> throw createUnknownFunctionError(name);
        };
    }

    private boolean hasLoadLabel(int tableId, String label) {
        Relation relation = catalog.getSnapshot().findRelation(tableId).orElse(null);
        if (relation == null) {
            catalog.checkSuperuser("test a label of a dropped table");
        } else if (!catalog.hasAnyPrivilege(relation)) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + relation.getName());
        }
        return LoadLabels.hasLabelOrMarker(catalog.getSnapshot(), tableId, label);
    }

    /** NULL for a view whose owner may not know the number would make the producer start again. */
    private @Nullable Long findProducerSequence(String producerId) {
        int userId = catalog.getSessionRole().id();
        if (!catalog.getViewers()
                .allMatch(roleId -> roleId == catalog.getRole().id()
                        || catalog.getSnapshot().hasRole(roleId, userId))) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "a view of another role cannot call producer_sequence for user \""
                            + catalog.getSessionRole().name() + "\"");
        }
        return ProducerSequences.findSequence(catalog.getSnapshot(), userId, producerId).stream()
                .boxed()
                .findFirst()
                .orElse(null);
    }

    private @Nullable Object invokeWithText(String name, String text, List<Object> arguments) {
        ObjectNames names = new ObjectNames(catalog);
        SessionSettings settings = catalog.getEnvironment().settings();
        return switch (name) {
            case "regclassin" ->
                ObjectNames.parseOid(text, _ -> names.getRelation(text).oid());
            case "regtypein" -> ObjectNames.parseOid(text, ObjectNames::getTypeOid);
            case "regnamespacein" ->
                ObjectNames.parseOid(
                        text,
                        _ -> names.getSchema(ObjectNames.parseName(text).toString())
                                .id());
            case "regprocin" -> ObjectNames.parseOid(text, ObjectNames::getFunctionOid);
            case "to_regclass" ->
                names.findRelation(text)
                        .map(relation -> Long.valueOf(relation.oid()))
                        .orElse(null);
            case "to_regtype" -> ObjectNames.findTypeOid(text).orElse(null);
            case "to_regnamespace" ->
                names.findSchema(ObjectNames.parseName(text).toString())
                        .map(schema -> Long.valueOf(schema.id()))
                        .orElse(null);
            case "pg_get_expr" -> DumpedDefinitions.getExpression(catalog, text);
            case "pg_get_viewdef" -> names.getRelation(text).formatViewStatement(catalog);
            case "pg_database_size" -> getDatabaseSize();
            case "producer_sequence" -> findProducerSequence(text);
            case "current_setting" ->
                Objects.equals(arguments.getLast(), true)
                                && settings.findValue(text).isEmpty()
                        ? null
                        : settings.getValue(text);
            case "set_config" -> setValue(text, (String) arguments.get(1), Objects.equals(arguments.getLast(), true));
            case "acldefault" -> new AccessLists(catalog).formatDefault(text, ((Long) arguments.getLast()).intValue());
            case "cancel_query" -> catalog.getVisibleQueries().cancelQuery(text);
            default -> throw createUnknownFunctionError(name);
        };
    }

    private String setValue(String name, @Nullable String text, boolean isLocal) {
        SessionSettings settings = catalog.getEnvironment().settings();
        if (!catalog.canChangeSettings()) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "the query of a materialized view cannot set parameter \"" + name + "\"");
        } else if (SessionSettings.isCustomName(name)) {
            settings.setCustomValue(name, text, isLocal);
        } else if (STATEMENT_ONLY_SETTINGS.contains(Setting.getByName(name))) {
            throw new NyalaException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAMETER, "parameter \"" + name + "\" can be changed by SET only");
        } else {
            settings.setValue(Setting.getByName(name), text, isLocal);
        }
        return settings.getValue(name);
    }

    private List<String> getCurrentSchemas(boolean includesImplicit) {
        List<String> storedNames =
                catalog.getSearchedSchemas().stream().map(Schema::name).toList();
        return (includesImplicit ? catalog.getEffectiveSearchPath() : catalog.getSearchPath())
                .stream()
                        .map(name -> Schema.isTemporaryName(name) ? Schema.TEMPORARY.name() : name)
                        .distinct()
                        .filter(name -> storedNames.contains(name)
                                || (name.equals(Schema.TEMPORARY.name()) && catalog.hasTemporarySchema())
                                || SystemSchema.findByName(name).isPresent())
                        .toList();
    }

    private long getDatabaseSize() {
        return catalog.getSnapshot()
                .getTables()
                .filter(CatalogView::isUserRelation)
                .mapToLong(table ->
                        CatalogRelation.of(catalog.getSnapshot(), table).getVisibleSizeBytes(catalog))
                .sum();
    }

    private static NyalaException createUnknownFunctionError(String name) {
        return new NyalaException(
                SqlState.INTERNAL_ERROR,
                "function " + name + " is declared but has no implementation for these arguments");
    }
}
