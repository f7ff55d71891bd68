package io.nyala.coordinator.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.ViewDialect;
import org.junit.jupiter.api.Test;

class SystemTablesTest {
    /** A stored view selects the columns that its dialect lists, so every change of a system table needs a new dialect. */
    @Test
    void theCurrentViewDialectListsTheColumnsOfEverySystemTable() {
        assertThat(SystemTables.getRelations())
                .isNotEmpty()
                .allSatisfy(table -> assertThat(ViewDialect.CURRENT.findSystemColumns(
                                table.schema().name(), table.name()))
                        .as("the columns of %s in system-columns.txt", table.name())
                        .contains(table.columns().stream()
                                .map(column -> column.name())
                                .toList()));
    }
}
