package io.nyala.coordinator.system;

import io.nyala.analyzer.PrintedText;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The relations of pg_catalog that describe row policies. */
final class PgPolicyTables {
    private static final Map<Privilege, String> COMMAND_LETTERS =
            Map.of(Privilege.SELECT, "r", Privilege.INSERT, "a", Privilege.UPDATE, "w", Privilege.DELETE, "d");

    private PgPolicyTables() {}

    static SystemTable<RowPolicy> definePolicy() {
        return SystemTable.ofSmall("pg_policy", catalog -> RowPolicy.listAllPolicies(catalog.getSnapshot()).stream())
                .addColumns("oid oid", RowPolicy::id)
                .addColumns("polrelid oid", RowPolicy::tableId)
                .addColumns("polname name", RowPolicy::name)
                .addColumns(
                        "polcmd char", policy -> policy.command() == null ? "*" : COMMAND_LETTERS.get(policy.command()))
                .addColumns("polpermissive bool", RowPolicy::isPermissive)
                .addColumns(
                        "polroles oid[]",
                        policy -> policy.roleIds().stream()
                                .map(Integer::longValue)
                                .toList())
                .addLookups(
                        "polqual text", (catalog, policy) -> formatCondition(catalog, policy, policy.usingCondition()))
                .addLookups(
                        "polwithcheck text",
                        (catalog, policy) -> formatCondition(catalog, policy, policy.checkCondition()));
    }

    static SystemTable<RowPolicy> definePoliciesView() {
        return SystemTable.ofSmall("pg_policies", catalog -> RowPolicy.listAllPolicies(catalog.getSnapshot()).stream())
                .addLookups(
                        "schemaname name",
                        (catalog, policy) -> catalog.getSnapshot().getSchemaName(getTable(catalog, policy)))
                .addLookups(
                        "tablename name",
                        (catalog, policy) -> getTable(catalog, policy).getName())
                .addColumns("policyname name", RowPolicy::name)
                .addLookups(
                        "roles name[]",
                        (catalog, policy) -> policy.roleIds().stream()
                                .map(roleId -> roleId == Role.PUBLIC_ID ? "public" : catalog.getRoleName(roleId))
                                .sorted()
                                .toList())
                .addColumns("permissive text", policy -> policy.isPermissive() ? "PERMISSIVE" : "RESTRICTIVE")
                .addColumns(
                        "cmd text",
                        policy -> policy.command() == null
                                ? "ALL"
                                : policy.command().name())
                .addLookups("qual text", (catalog, policy) -> formatCondition(catalog, policy, policy.usingCondition()))
                .addLookups(
                        "with_check text",
                        (catalog, policy) -> formatCondition(catalog, policy, policy.checkCondition()));
    }

    private static TableMetadata getTable(CatalogView catalog, RowPolicy policy) {
        return catalog.getSnapshot().findTable(policy.tableId()).orElseThrow();
    }

    /** Returns condition under the current names. */
    private static @Nullable String formatCondition(
            CatalogView catalog, RowPolicy policy, @Nullable ViewDefinition condition) {
        if (condition == null) {
            return null;
        }
        TableMetadata table = getTable(catalog, policy);

        PrintedText printed = CatalogRelation.createPrinter(catalog, policy.toView(table, condition))
                .formatCondition();
        if (policy.hasMissingDependency(catalog.getSnapshot())) {
            // The name of a missing column may have resolved to another one.
            printed = new PrintedText(printed.text(), "it uses a relation or column that has been dropped or retyped");
        }
        return printed.formatMarkedText("policy \"%s\" for table %s.%s"
                .formatted(policy.name(), catalog.getSnapshot().getSchemaName(table), table.getName()));
    }
}
