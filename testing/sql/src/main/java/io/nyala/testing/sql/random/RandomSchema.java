package io.nyala.testing.sql.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded tables of different sizes, NULL densities and partition keys, each loaded by several statements with schema changes between them. */
final class RandomSchema {
    /** @param columns the first is the unique integer "id" */
    record Table(String name, List<TypedSql> columns, int rowCount) {}

    private static final List<Integer> SMALL_ROW_COUNTS = List.of(0, 1, 4, 7, 12, 12, 20, 30);
    /** Up to several batches. */
    private static final List<Integer> LARGE_ROW_COUNTS = List.of(300, 2_500, 9_000);

    private static final List<ValueType> PARTITION_KEY_TYPES =
            List.of(ValueType.INTEGER, ValueType.TEXT, ValueType.DATE, ValueType.BOOLEAN);

    private final Choices choices;
    private final List<Table> tables = new ArrayList<>();
    private final List<String> statements = new ArrayList<>();
    private final Map<String, List<String>> partitionKeys = new HashMap<>();
    private int nextId = LARGE_ROW_COUNTS.getLast();

    RandomSchema(long seed) {
        choices = new Choices(seed);
        SMALL_ROW_COUNTS.forEach(this::generateTable);
        LARGE_ROW_COUNTS.forEach(this::generateTable);
    }

    List<Table> getSmallTables() {
        return tables.subList(0, SMALL_ROW_COUNTS.size());
    }

    List<Table> getLargeTables() {
        return tables.subList(SMALL_ROW_COUNTS.size(), tables.size());
    }

    /** Whether column is id or k, which have many distinct values in a large table. */
    static boolean isKey(TypedSql column) {
        return column.text().endsWith(".id") || column.text().endsWith(".k");
    }

    List<String> getStatements() {
        return statements;
    }

    /** Returns a statement that changes the rows or the columns of a table, and keeps its ids unique. */
    String generateWrite() {
        Table table = choices.chooseFrom(tables);
        String columnNames = table.columns().stream().map(TypedSql::text).collect(Collectors.joining(", "));
        if (choices.chooseWithPercent(20)) {
            return "INSERT OVERWRITE %1$s SELECT * FROM %1$s WHERE id %% 11 <> %2$d"
                    .formatted(table.name(), choices.chooseBelow(11));
        }
        int statementCount = statements.size();
        if (choices.chooseWithPercent(5)) {
            alterTable(table.name(), table.columns(), Objects.requireNonNull(partitionKeys.get(table.name())));
        }
        List<Integer> nullPercents = Collections.nCopies(table.columns().size(), 15);
        statements.add("INSERT INTO %s (%s) VALUES %s"
                .formatted(table.name(), columnNames, generateRow(nextId++, 8, table.columns(), nullPercents)));
        return String.join("; ", statements.subList(statementCount, statements.size()));
    }

    private void generateTable(int rowCount) {
        String name = "t" + tables.size();
        boolean isLarge = LARGE_ROW_COUNTS.contains(rowCount);
        List<TypedSql> columns =
                new ArrayList<>(List.of(new TypedSql("id", ValueType.INTEGER), new TypedSql("k", ValueType.INTEGER)));
        for (ValueType type : ValueType.values()) {
            columns.add(new TypedSql(type.name().toLowerCase(Locale.ROOT) + "_value", type));
        }
        List<String> partitionKey = columns.stream()
                .skip(isLarge ? 2 : 1)
                .filter(column -> PARTITION_KEY_TYPES.contains(column.type()) && choices.chooseWithPercent(25))
                .limit(isLarge ? 1 : 2)
                .map(TypedSql::text)
                .toList();
        String definitions = columns.stream()
                .map(column -> column.text() + " "
                        + (isLarge && column.type() == ValueType.INTEGER
                                ? "bigint"
                                : column.type().chooseSqlName(choices)))
                .collect(Collectors.joining(", "));
        statements.add("CREATE TABLE " + name + " (" + definitions + ")"
                + (partitionKey.isEmpty() ? "" : " PARTITIONED BY (" + String.join(", ", partitionKey) + ")"));
        List<Integer> nullPercents = columns.stream()
                .map(_ -> choices.chooseFrom(List.of(0, 10, 25, 25, 70)))
                .toList();
        String columnNames = columns.stream().map(TypedSql::text).collect(Collectors.joining(", "));
        for (int firstId = 0; firstId < rowCount; ) {
            int endId = Math.min(rowCount, firstId + 1 + choices.chooseBelow(rowCount));
            statements.add("INSERT INTO " + name + " (" + columnNames + ") VALUES "
                    + IntStream.range(firstId, endId)
                            .mapToObj(id -> generateRow(id, isLarge ? rowCount / 2 : 8, columns, nullPercents))
                            .collect(Collectors.joining(", ")));
            firstId = endId;
            if (firstId < rowCount && choices.chooseWithPercent(50)) {
                alterTable(name, columns, partitionKey);
            }
        }
        tables.add(new Table(name, columns, rowCount));
        partitionKeys.put(name, partitionKey);
    }

    /** Changes the schema between two loads, so that the table's files differ in their columns. */
    private void alterTable(String name, List<TypedSql> columns, List<String> partitionKey) {
        TypedSql column = choices.chooseFrom(columns.subList(2, columns.size()));
        if (partitionKey.contains(column.text())) {
            return;
        }
        String prefix = "ALTER TABLE " + name + " ";
        if (column.type() == ValueType.INTEGER || column.type() == ValueType.DOUBLE) {
            statements.add(prefix + "ALTER COLUMN " + column.text()
                    + (column.type() == ValueType.INTEGER ? " TYPE bigint" : " TYPE double precision"));
        } else {
            statements.add(prefix
                    + choices.chooseFrom(
                            "DROP COLUMN " + column.text(),
                            "RENAME COLUMN " + column.text() + " TO old_" + statements.size()));
            statements.add(
                    prefix + "ADD COLUMN " + column.text() + " " + column.type().chooseSqlName(choices));
        }
    }

    private String generateRow(int id, int keyCount, List<TypedSql> columns, List<Integer> nullPercents) {
        StringJoiner row = new StringJoiner(", ", "(", ")").add(Integer.toString(id));
        for (int index = 1; index < columns.size(); index++) {
            String value = index == 1
                    ? Integer.toString(choices.chooseBelow(1 + choices.chooseBelow(keyCount)))
                    : columns.get(index).type().generateLiteral(choices);
            row.add(choices.chooseWithPercent(nullPercents.get(index)) ? "NULL" : value);
        }
        return row.toString();
    }
}
