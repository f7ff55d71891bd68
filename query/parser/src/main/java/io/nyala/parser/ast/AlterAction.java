package io.nyala.parser.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One change of an ALTER TABLE or ALTER VIEW statement. */
public sealed interface AlterAction {
    record AddColumn(Statement.ColumnDefinition column, boolean ifNotExists) implements AlterAction {}

    record DropColumn(String name, boolean ifExists, boolean isCascade) implements AlterAction {}

    record RenameColumn(String name, String newName) implements AlterAction {}

    record SetColumnType(String name, TypeName type) implements AlterAction {}

    /** SET NOT NULL or DROP NOT NULL. */
    record SetNotNull(String name, boolean isNotNull) implements AlterAction {}

    /** @param name null for the default */
    record AddPrimaryKey(@Nullable String name, List<String> columnNames) implements AlterAction {}

    record DropConstraint(String name, boolean ifExists) implements AlterAction {}

    /** @param intervalText null to remove the option */
    record SetRetention(@Nullable String intervalText) implements AlterAction {}

    /** @param columnNames empty to remove the order */
    record SortBy(List<String> columnNames) implements AlterAction {}

    record Rename(String newName) implements AlterAction {}

    record SetSchema(String schemaName) implements AlterAction {}

    /** SET ACCESS METHOD with the only method, which pg_dump 18 writes for an external table. */
    record KeepAccessMethod() implements AlterAction {}

    record SetOwner(String roleName) implements AlterAction {}

    /** ENABLE or DISABLE ROW LEVEL SECURITY. */
    record EnableRowSecurity(boolean isEnabled) implements AlterAction {}

    /** FORCE or NO FORCE ROW LEVEL SECURITY. */
    record ForceRowSecurity(boolean isForced) implements AlterAction {}

    /** @param operator one of =, &lt;&gt;, &lt;, &lt;=, &gt; and &gt;=. IS NULL is = with a null value */
    record PartitionFilter(
            String columnName, String operator, @Nullable SqlExpression value) {}

    /** Drops every partition that satisfies all filters. */
    record DropPartition(List<PartitionFilter> filters, boolean ifExists) implements AlterAction {}

    /** @param isMove whether the import removes the source files */
    record ImportFiles(String path, Map<String, String> options, boolean isMove, boolean isNewOnly)
            implements AlterAction {}
}
