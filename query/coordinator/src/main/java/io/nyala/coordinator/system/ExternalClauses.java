package io.nyala.coordinator.system;

import io.nyala.external.table.ExternalDefinition;
import io.nyala.function.text.SqlQuoting;
import java.util.Locale;
import java.util.stream.Collectors;

/** The source of an external table, as SHOW CREATE TABLE and a dump write it. */
public final class ExternalClauses {
    private ExternalClauses() {}

    /** Returns the clauses that follow the columns and the partition key. */
    public static String formatClauses(ExternalDefinition definition) {
        String options = ExternalDefinition.OPTION_NAMES.stream()
                .filter(definition.properties()::containsKey)
                .map(name -> name + " = "
                        + SqlQuoting.quoteLiteral(definition.getText(name)
                                + (name.equals(ExternalDefinition.REFRESH_INTERVAL) ? " s" : "")))
                .collect(Collectors.joining(", "));
        String source = definition.getText(ExternalDefinition.CATALOG).isEmpty()
                ? " LOCATION " + SqlQuoting.quoteLiteral(definition.getText(ExternalDefinition.LOCATION))
                : " CATALOG %s NAMESPACE %s TABLE %s"
                        .formatted(
                                SqlQuoting.quoteIdentifier(definition.getText(ExternalDefinition.CATALOG)),
                                SqlQuoting.quoteLiteral(definition.getText(ExternalDefinition.NAMESPACE)),
                                SqlQuoting.quoteLiteral(definition.getText(ExternalDefinition.TABLE)));
        return " STORED AS " + definition.getText(ExternalDefinition.FORMAT).toUpperCase(Locale.ROOT) + source
                + (options.isEmpty() ? "" : " WITH (" + options + ")");
    }
}
