package io.nyala.coordinator.system;

import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats privileges as PostgreSQL's aclitem values, such as "analyst=ar/owner". */
record AccessLists(CatalogView catalog) {
    /** The letter of each Privilege, by its ordinal. */
    private static final String PRIVILEGE_LETTERS = "rawdDUC";

    private static final String LETTER_ORDER = "arwdDUC";
    private static final Map<String, Set<Privilege>> PRIVILEGES_BY_KIND =
            Map.of("r", CatalogView.RELATION_PRIVILEGES, "n", CatalogView.SCHEMA_PRIVILEGES);

    private record Defaults(int ownerId, int schemaId, String objectKind) {}

    private record DefaultsRow(int oid, Defaults key, List<Grant> grants) {}

    static SystemTable<?> defineDefaultsTable() {
        return SystemTable.ofSmall("pg_default_acl", catalog -> listDefaults(catalog.getSnapshot()).stream())
                .addColumns("oid oid", DefaultsRow::oid)
                .addColumns("defaclrole oid", row -> row.key.ownerId)
                .addColumns("defaclnamespace oid", row -> row.key.schemaId)
                .addColumns("defaclobjtype char", row -> row.key.objectKind)
                // The list for all schemas replaces the built-in default, and the list for one schema adds to it.
                .addLookups(
                        "defaclacl text[]",
                        (catalog, row) -> new AccessLists(catalog)
                                .formatItems(
                                        row.grants,
                                        row.key.ownerId,
                                        row.key.schemaId == DefaultPrivilege.ALL_SCHEMAS
                                                ? getPrivileges(row.key.objectKind)
                                                : Set.of()));
    }

    /** Returns null if only the owner has privileges. */
    @Nullable
    List<String> formatGrants(int objectId, int ownerId, Set<Privilege> ownerPrivileges) {
        List<Grant> grants = catalog.getSnapshot().getGrants(objectId);
        return grants.isEmpty() ? null : formatItems(grants, ownerId, ownerPrivileges);
    }

    /** Returns null if the column has no grant of its own. */
    @Nullable
    List<String> formatColumnGrants(CatalogRelation.Attribute attribute) {
        List<Grant> grants = Stream.ofNullable(attribute.relation().stored())
                .flatMap(relation -> ColumnGrant.listGrants(relation).stream())
                .filter(entry -> entry.columnId() == attribute.column().id())
                .map(ColumnGrant::grant)
                // The grantee may have been dropped between a DROP TABLE and its UNDROP.
                .filter(grant -> grant.granteeId() == Role.PUBLIC_ID
                        || catalog.getSnapshot().findRole(grant.granteeId()).isPresent())
                .toList();
        return grants.isEmpty()
                ? null
                : formatItems(grants, attribute.relation().ownerId(), Set.of());
    }

    List<String> formatDefault(String objectKind, int ownerId) {
        return formatItems(List.of(), ownerId, getPrivileges(objectKind));
    }

    private List<String> formatItems(List<Grant> grants, int ownerId, Set<Privilege> ownerPrivileges) {
        return Stream.concat(ownerPrivileges.stream().map(privilege -> new Grant(ownerId, privilege)), grants.stream())
                .distinct()
                .collect(Collectors.groupingBy(Grant::granteeId, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry ->
                        formatRole(entry.getKey()) + "=" + formatLetters(entry.getValue()) + "/" + formatRole(ownerId))
                .toList();
    }

    private String formatRole(int roleId) {
        String name = roleId == Role.PUBLIC_ID ? "" : catalog.getRoleName(roleId);
        return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static String formatLetters(List<Grant> grants) {
        return grants.stream()
                .map(grant -> String.valueOf(
                        PRIVILEGE_LETTERS.charAt(grant.privilege().ordinal())))
                .sorted(Comparator.comparingInt(LETTER_ORDER::indexOf))
                .collect(Collectors.joining());
    }

    private static Set<Privilege> getPrivileges(String objectKind) {
        return PRIVILEGES_BY_KIND.getOrDefault(objectKind, Set.of());
    }

    private static List<DefaultsRow> listDefaults(MetadataSnapshot snapshot) {
        Map<Defaults, List<Grant>> grantsByKey = new LinkedHashMap<>();
        for (Role role : snapshot.getRoles()) {
            for (DefaultPrivilege entry : DefaultPrivilege.listEntries(snapshot, role)) {
                String objectKind =
                        CatalogView.SCHEMA_PRIVILEGES.contains(entry.grant().privilege()) ? "n" : "r";
                grantsByKey
                        .computeIfAbsent(new Defaults(role.id(), entry.schemaId(), objectKind), _ -> new ArrayList<>())
                        .add(entry.grant());
            }
        }
        List<DefaultsRow> rows = new ArrayList<>();
        grantsByKey.forEach((key, grants) -> rows.add(new DefaultsRow(rows.size() + 1, key, grants)));
        return rows;
    }
}
