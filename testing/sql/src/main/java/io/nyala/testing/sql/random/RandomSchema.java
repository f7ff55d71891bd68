package io.nyala.testing.sql.random;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded tables of different sizes, NULL densities and partition keys, each loaded by several statements. */
final class RandomSchema {
    /** @param columns the first is the unique integer "id" */
    record Table(String name, List<TypedSql> columns, int rowCount) {}

    /** The last table spans several batches. */
    private static final List<Integer> ROW_COUNTS = List.of(0, 1, 4, 7, 12, 12, 20, 30, 5_000);

    private static final List<ValueType> PARTITION_KEY_TYPES =
            List.of(ValueType.INTEGER, ValueType.TEXT, ValueType.DATE, ValueType.BOOLEAN);

    private final Choices choices;
    private final List<Table> tables = new ArrayList<>();
    private final List<String> statements = new ArrayList<>();

    RandomSchema(long seed) {
        choices = new Choices(seed);
        ROW_COUNTS.forEach(this::generateTable);
    }

    List<Table> getSmallTables() {
        return tables.subList(0, tables.size() - 1);
    }

    Table getLargeTable() {
        return tables.getLast();
    }

    List<String> getStatements() {
        return statements;
    }

    private void generateTable(int rowCount) {
        String name = "t" + tables.size();
        List<TypedSql> columns =
                new ArrayList<>(List.of(new TypedSql("id", ValueType.INTEGER), new TypedSql("k", ValueType.INTEGER)));
        for (ValueType type : ValueType.values()) {
            columns.add(new TypedSql(type.name().substring(0, 2).toLowerCase(Locale.ROOT) + "_value", type));
        }
        List<String> partitionKey = columns.stream()
                .skip(1)
                .filter(column -> PARTITION_KEY_TYPES.contains(column.type()) && choices.chooseWithPercent(25))
                .limit(rowCount > 100 ? 1 : 2)
                .map(TypedSql::text)
                .toList();
        String definitions = columns.stream()
                .map(column -> column.text() + " " + column.type().chooseSqlName(choices))
                .collect(Collectors.joining(", "));
        statements.add("CREATE TABLE " + name + " (" + definitions + ")"
                + (partitionKey.isEmpty() ? "" : " PARTITIONED BY (" + String.join(", ", partitionKey) + ")"));
        List<Integer> nullPercents = columns.stream()
                .map(_ -> choices.chooseFrom(List.of(0, 10, 25, 25, 70)))
                .toList();
        for (int firstId = 0; firstId < rowCount; ) {
            int endId = Math.min(rowCount, firstId + 1 + choices.chooseBelow(rowCount));
            statements.add("INSERT INTO " + name + " VALUES "
                    + IntStream.range(firstId, endId)
                            .mapToObj(id -> generateRow(id, columns, nullPercents))
                            .collect(Collectors.joining(", ")));
            firstId = endId;
        }
        tables.add(new Table(name, columns, rowCount));
    }

    private String generateRow(int id, List<TypedSql> columns, List<Integer> nullPercents) {
        StringJoiner row = new StringJoiner(", ", "(", ")").add(Integer.toString(id));
        for (int index = 1; index < columns.size(); index++) {
            row.add(
                    choices.chooseWithPercent(nullPercents.get(index))
                            ? "NULL"
                            : columns.get(index).type().generateLiteral(choices));
        }
        return row.toString();
    }
}
