package io.nyala.testing.sql.random;

import io.nyala.testing.sql.random.QueryGenerator.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates one DELETE, UPDATE or MERGE whose effect is deterministic. It keeps the ids unique and the values small. */
final class ModificationGenerator {
    private final Choices choices;
    private final QueryGenerator queries;
    private final List<RandomSchema.Table> tables;
    private final RandomSchema.Table table;
    private final boolean usesPostgres17;

    /** PostgreSQL stores wrong values if two WHEN clauses assign the row of a subquery. */
    private boolean hasRowSubquery;

    /** @param usesPostgres17 whether MERGE may have RETURNING and NOT MATCHED BY SOURCE */
    ModificationGenerator(RandomSchema schema, long seed, boolean usesPostgres17) {
        this.usesPostgres17 = usesPostgres17;
        choices = new Choices(-seed);
        queries = new QueryGenerator(schema, seed);
        tables = queries.readsLargeTables() ? schema.getLargeTables() : schema.getSmallTables();
        table = choices.chooseFrom(tables);
    }

    String getTableName() {
        return table.name();
    }

    QueryGenerator.GeneratedQuery generateStatement() {
        String with = !queries.readsLargeTables() && choices.chooseWithPercent(15) ? queries.generateWithClause() : "";
        Source target = new Source(
                table.name() + choices.chooseFrom(" t", " AS t"),
                table.columns().stream()
                        .map(column -> new TypedSql("t." + column.text(), column.type()))
                        .toList());
        String sql = choices.chooseWithPercent(35) ? generateMerge(target) : generateUpdateOrDelete(target);
        return new QueryGenerator.GeneratedQuery(with + sql, false, queries.readsLargeTables());
    }

    /** Values may come from the source only if at most one of its rows matches. */
    private String generateUpdateOrDelete(Source target) {
        boolean isUpdate = choices.chooseWithPercent(65);
        String sourceClause = "";
        List<TypedSql> columns = target.columns();
        List<TypedSql> determinedColumns = columns;
        List<String> conditions = new ArrayList<>();
        if (choices.chooseWithPercent(45)) {
            boolean isUnique = choices.chooseWithPercent(50);
            Source source = generateSource(isUnique);
            sourceClause = (isUpdate ? " FROM " : " USING ") + source.sql();
            conditions.add(generateLink(target, source, isUnique));
            columns = concatenateColumns(target, source);
            determinedColumns = isUnique ? columns : determinedColumns;
        }
        while (choices.chooseWithPercent(conditions.isEmpty() ? 90 : 25)) {
            conditions.add(createExpressions(columns).generateCondition());
        }
        return (isUpdate
                        ? "UPDATE " + target.sql() + generateSetClause(determinedColumns)
                        : "DELETE FROM " + target.sql())
                + sourceClause
                + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions))
                + generateReturning(determinedColumns);
    }

    private String generateMerge(Source target) {
        boolean isUnique = choices.chooseWithPercent(65);
        Source source = generateSource(isUnique);
        List<TypedSql> columns = concatenateColumns(target, source);
        String condition = generateLink(target, source, isUnique) + generateConjunct(columns, 20);
        StringBuilder sql =
                new StringBuilder("MERGE INTO " + target.sql() + " USING " + source.sql() + " ON " + condition);
        // Both kinds of NOT MATCHED together make a FULL JOIN, for whose condition PostgreSQL needs an equality.
        List<String> matches = new ArrayList<>(List.of("MATCHED", "NOT MATCHED", "NOT MATCHED BY SOURCE")
                .subList(0, usesPostgres17 && !condition.contains("SELECT") ? 3 : 2));
        do {
            String match = choices.chooseFrom(matches);
            boolean isInsert = match.equals("NOT MATCHED");
            List<TypedSql> visibleColumns =
                    isInsert ? source.columns() : match.equals("MATCHED") ? columns : target.columns();
            String conjunct = generateConjunct(visibleColumns, 55);
            if (conjunct.isEmpty()) {
                matches.remove(match);
            }
            sql.append(" WHEN " + match + conjunct + " THEN " + generateAction(isInsert, visibleColumns));
        } while (!matches.isEmpty() && choices.chooseWithPercent(70));
        return sql + (usesPostgres17 ? generateReturning(columns) : "");
    }

    private String generateAction(boolean isInsert, List<TypedSql> columns) {
        if (choices.chooseWithPercent(12)) {
            return "DO NOTHING";
        } else if (isInsert) {
            List<TypedSql> targets = chooseTargets();
            return "INSERT " + formatNames(targets) + " VALUES (" + generateValues(targets, columns, true) + ")";
        }
        return choices.chooseWithPercent(30) ? "DELETE" : "UPDATE" + generateSetClause(columns);
    }

    private Source generateSource(boolean isUnique) {
        return isUnique ? queries.readTable(choices.chooseFrom(tables)) : queries.generateSource(List.of());
    }

    private String generateLink(Source target, Source source, boolean isUnique) {
        return isUnique
                ? choices.chooseFrom("t.id", "t.k", "t.id + 2") + " = "
                        + source.columns().getFirst().text()
                : createExpressions(target.columns()).generateLink(source.columns(), target.columns());
    }

    private String generateConjunct(List<TypedSql> columns, int percent) {
        return choices.chooseWithPercent(percent)
                ? " AND " + createExpressions(columns).generateCondition()
                : "";
    }

    private String generateSetClause(List<TypedSql> columns) {
        List<TypedSql> targets = chooseTargets();
        return " SET "
                + switch (hasRowSubquery ? 0 : choices.chooseBelow(8)) {
                    case 0 -> formatNames(targets) + " = ROW(" + generateValues(targets, columns, true) + ")";
                    case 1 -> {
                        hasRowSubquery = true;
                        Source lookup = queries.readTable(choices.chooseFrom(tables));
                        yield formatNames(targets) + " = (SELECT " + generateValues(targets, lookup.columns(), false)
                                + " FROM " + lookup.sql() + " WHERE "
                                + lookup.columns().getFirst().text() + " = t.k)";
                    }
                    default ->
                        targets.stream()
                                .map(target -> target.text() + " = " + generateValues(List.of(target), columns, true))
                                .collect(Collectors.joining(", "));
                };
    }

    private List<TypedSql> chooseTargets() {
        return choices
                .generateList(
                        4,
                        () -> choices.chooseFrom(
                                table.columns().subList(1, table.columns().size())))
                .stream()
                .distinct()
                .toList();
    }

    private String generateValues(List<TypedSql> targets, List<TypedSql> columns, boolean allowsDefault) {
        return targets.stream()
                .map(target -> allowsDefault && choices.chooseWithPercent(5)
                        ? "DEFAULT"
                        : limitValue(target.type(), createExpressions(columns).generateValue(target.type())))
                .collect(Collectors.joining(", "));
    }

    private String generateReturning(List<TypedSql> columns) {
        return choices.chooseWithPercent(25)
                ? " RETURNING " + choices.chooseFrom("t.*, ", "t.id, ", "")
                        + createExpressions(columns).generateAny().text()
                : "";
    }

    private ExpressionGenerator createExpressions(List<TypedSql> columns) {
        return queries.createExpressions(columns, List.of());
    }

    private static String limitValue(ValueType type, String sql) {
        return switch (type) {
            case INTEGER, NUMERIC -> "(" + sql + " % 10)";
            case DOUBLE -> "(round(greatest(least(" + sql + ", 8), -8) * 4) / 4)";
            case TEXT -> "left(" + sql + ", 12)";
            default -> sql;
        };
    }

    private static String formatNames(List<TypedSql> columns) {
        return columns.stream().map(TypedSql::text).collect(Collectors.joining(", ", "(", ")"));
    }

    private static List<TypedSql> concatenateColumns(Source first, Source second) {
        return Stream.concat(first.columns().stream(), second.columns().stream())
                .toList();
    }
}
