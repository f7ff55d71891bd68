package io.nyala.coordinator.system;

import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** system.resource_groups. Its counts are those of the statements of all roles, on the workers that answer. */
final class ResourceGroupTable {
    private record Row(ResourceGroup group, List<QueryInfo> statements) {
        long countStatements(String state) {
            return statements.stream()
                    .filter(info -> info.getResourceGroup().equals(group.name())
                            && info.getState().equals(state))
                    .count();
        }
    }

    private ResourceGroupTable() {}

    static SystemTable<?> defineTable() {
        SystemTable<Row> table = SystemTable.ofSmall("resource_groups", ResourceGroupTable::streamRows)
                .markBlocking()
                .addColumns("name text", row -> row.group().name())
                .addColumns("weight int4", row -> row.group().getWeight());
        for (GroupOption option : EnumSet.complementOf(EnumSet.of(GroupOption.WEIGHT))) {
            String unitSuffix = option == GroupOption.MAX_STATEMENT_TIME ? "_ms" : "";
            table.addColumns(
                    option.getSqlName() + unitSuffix + " int8",
                    row -> row.group().findValue(option).orElse(null));
        }
        return table.addLookups(
                        "role_names text[]", (catalog, row) -> row.group().listRoleNames(catalog.getSnapshot()))
                .addColumns("running_query_count int8", row -> row.countStatements("running"))
                .addColumns("queued_query_count int8", row -> row.countStatements("queued"));
    }

    private static Stream<Row> streamRows(CatalogView catalog) {
        List<QueryInfo> statements = catalog.getEnvironment().history().listClusterSessions(null);
        return ResourceGroup.streamGroups(catalog.getSnapshot()).map(group -> new Row(group, statements));
    }
}
