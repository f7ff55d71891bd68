package io.nyala.coordinator.system;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.relation.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The has_..._privilege functions and pg_has_role. Users and objects are given by name or by OID. */
record PrivilegeFunctions(CatalogView catalog) {
    /** @param arguments an optional user, the object, a column in has_column_privilege, and a list of privileges */
    @Nullable
    Boolean invokeFunction(String name, List<Object> arguments) {
        int objectIndex = arguments.size() - (name.equals("has_column_privilege") ? 3 : 2);
        int roleId = objectIndex == 0 ? catalog.getRole().id() : resolveRole(arguments.getFirst());
        Object object = arguments.get(objectIndex);
        List<String> privilegeNames = Arrays.stream(((String) arguments.getLast()).split(",", -1))
                .map(text -> text.strip().toUpperCase(Locale.ROOT))
                .toList();
        ObjectNames names = new ObjectNames(catalog);
        MetadataSnapshot snapshot = catalog.getSnapshot();
        return switch (name) {
            case "pg_has_role" -> snapshot.hasRole(roleId, resolveRole(object));
            case "has_database_privilege" ->
                privilegeNames.contains("CONNECT")
                        || snapshot.findRole(roleId).filter(Role::superuser).isPresent();
            case "has_schema_privilege" ->
                (object instanceof Long oid ? names.findSchema(oid) : Optional.of(names.getSchema((String) object)))
                        .map(schema -> SystemSchema.findByName(schema.name()).isPresent()
                                ? privilegeNames.contains("USAGE")
                                : hasAnyPrivilege(roleId, schema.id(), schema.ownerId(), privilegeNames))
                        .orElse(null);
            default ->
                findRelation(object)
                        .map(relation -> relation.stored() == null
                                ? privilegeNames.contains("SELECT")
                                : hasAnyColumnGrant(
                                                roleId,
                                                relation.stored(),
                                                selectColumns(name, relation.stored(), arguments.get(objectIndex + 1)),
                                                privilegeNames)
                                        || hasAnyPrivilege(roleId, relation.oid(), relation.ownerId(), privilegeNames))
                        .orElse(null);
        };
    }

    boolean isRowSecurityActive(Object table) {
        return findRelation(table)
                .map(CatalogRelation::stored)
                .filter(catalog::isRestrictedByPolicies)
                .isPresent();
    }

    private Optional<CatalogRelation> findRelation(Object relation) {
        return relation instanceof Long oid
                ? catalog.findAnyRelation(oid)
                : Optional.of(new ObjectNames(catalog).getRelation((String) relation));
    }

    /** Returns a test for the ids of the columns whose grants the function functionName counts. */
    private static Predicate<Integer> selectColumns(String functionName, Relation relation, Object column) {
        if (!functionName.equals("has_column_privilege")) {
            return _ -> functionName.equals("has_any_column_privilege");
        }
        int columnId = column instanceof Long number
                ? number.intValue()
                : relation.findColumn((String) column)
                        .orElseThrow(() -> new NyalaException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"%s\" of relation \"%s\" does not exist"
                                        .formatted(column, relation.getName())))
                        .id();
        return id -> id == columnId;
    }

    private boolean hasAnyColumnGrant(
            int roleId, Relation relation, Predicate<Integer> columnTest, List<String> privilegeNames) {
        return Arrays.stream(Privilege.values())
                .filter(privilege -> privilegeNames.contains(privilege.name()))
                .flatMap(privilege ->
                        ColumnGrant.findGrantedColumnIds(catalog.getSnapshot(), roleId, relation, privilege).stream())
                .anyMatch(columnTest);
    }

    private int resolveRole(Object user) {
        if (user instanceof Long oid) {
            return oid.intValue();
        }
        return user.equals("public")
                ? Role.PUBLIC_ID
                : catalog.getRole((String) user).id();
    }

    private boolean hasAnyPrivilege(int roleId, int objectId, int ownerId, List<String> privilegeNames) {
        return privilegeNames.stream().anyMatch(name -> {
            if (name.endsWith(" WITH GRANT OPTION") || name.equals("REFERENCES") || name.equals("TRIGGER")) {
                return catalog.getSnapshot().hasRole(roleId, ownerId);
            }
            Privilege privilege = Arrays.stream(Privilege.values())
                    .filter(candidate -> candidate.name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new NyalaException(
                            SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + name + "\""));
            return roleId == Role.PUBLIC_ID
                    ? catalog.getSnapshot().getGrants(objectId).contains(new Grant(roleId, privilege))
                    : catalog.getSnapshot().hasPrivilege(roleId, objectId, privilege);
        });
    }
}
