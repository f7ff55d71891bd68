package io.nyala.testing.sql.random;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates one deterministic query. A budget of tables bounds its size and its run time. */
final class QueryGenerator {
    /** @param isOrdered whether the query defines the order of all its rows */
    record GeneratedQuery(String sql, boolean isOrdered, boolean readsLargeTables) {}

    record Source(String sql, List<TypedSql> columns) {}

    private record SharedTable(String name, List<ValueType> types) {}

    private final Choices choices;
    private final RandomSchema schema;
    private final List<SharedTable> commonTables = new ArrayList<>();
    private int tableBudget;
    private int aliasCount;
    private boolean allowsSubqueries = true;
    private final boolean readsLargeTables;

    QueryGenerator(RandomSchema schema, long seed) {
        this.choices = new Choices(seed);
        this.schema = schema;
        this.readsLargeTables = choices.chooseWithPercent(12);
        this.tableBudget = 1 + choices.chooseBelow(readsLargeTables ? 3 : 5);
    }

    boolean readsLargeTables() {
        return readsLargeTables;
    }

    static String chooseDirection(Choices choices) {
        return choices.chooseFrom("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }

    GeneratedQuery generateStatement() {
        String with = !readsLargeTables && choices.chooseWithPercent(15) ? generateWithClause() : "";
        List<ValueType> types = choices.generateList(4, choices::chooseType);
        boolean isOrdered = choices.chooseWithPercent(25);
        String body = generateBody(types, List.of());
        return new GeneratedQuery(
                with + (isOrdered ? appendOrderAndLimit(body, types) : body), isOrdered, readsLargeTables);
    }

    boolean canAddQuery() {
        return allowsSubqueries && tableBudget > 0;
    }

    /** A subquery that reads no table needs no budget. */
    boolean canAddProbe() {
        return allowsSubqueries;
    }

    /** Returns a query whose columns c0, c1, ... have the given types. */
    String generateQuery(List<ValueType> types, List<TypedSql> outerColumns) {
        String body = generateBody(types, outerColumns);
        return choices.chooseWithPercent(12) ? appendOrderAndLimit(body, types) : body;
    }

    String generateScalarSubquery(ValueType type, List<TypedSql> outerColumns) {
        List<ValueType> types = List.of(type);
        return switch (choices.chooseBelow(6)) {
            case 2 -> generateOuterValueSubquery(type, outerColumns);
            case 0 ->
                type.normalizeValue("(" + generateBody(types, outerColumns) + " ORDER BY 1" + chooseDirection(choices)
                        + " LIMIT 1)");
            case 1 -> {
                Source table = readTable(choices.chooseFrom(schema.getSmallTables()));
                String key = createExpressions(outerColumns, List.of()).generateValue(ValueType.INTEGER);
                yield "(SELECT "
                        + createExpressions(table.columns(), outerColumns).generateValue(type) + " FROM " + table.sql()
                        + " WHERE " + table.columns().getFirst().text() + " = " + key + ")";
            }
            default -> "(" + generateSelect(types, outerColumns, true) + ")";
        };
    }

    /** Returns a subquery that computes with outer values only, so that its result shows which of them it has seen. */
    String generateOuterValueSubquery(ValueType type, List<TypedSql> outerColumns) {
        ExpressionGenerator expressions = createExpressions(outerColumns, List.of());
        String value = generateWithoutSubqueries(() -> expressions.generateRepresentationProbe(type));
        return "(SELECT " + value + " FROM generate_series(1, 2) g ORDER BY g LIMIT 1)";
    }

    String generateWithClause() {
        if (choices.chooseWithPercent(25)) {
            Source edges = readTable(choices.chooseFrom(schema.getSmallTables()));
            commonTables.add(new SharedTable("w", List.of(ValueType.INTEGER, ValueType.INTEGER, ValueType.TEXT)));
            return "WITH RECURSIVE w (c0, c1, c2) AS (SELECT k::bigint, 0, '' FROM " + choices.chooseFrom("t2", "t3")
                    + choices.chooseFrom(" UNION ", " UNION ALL ") + "SELECT "
                    + edges.columns().get(1).text() + ", c1 + 1, "
                    + generateOuterValueSubquery(ValueType.TEXT, edges.columns()) + " FROM w JOIN "
                    + edges.sql() + " ON c0 = " + edges.columns().getFirst().text() + " WHERE c1 < 3 AND "
                    + createExpressions(edges.columns(), List.of()).generateCondition() + ") ";
        }
        List<ValueType> types = choices.generateList(3, choices::chooseType);
        int outerBudget = tableBudget;
        tableBudget = 1;
        String clause = "WITH w AS (" + generateQuery(types, List.of()) + ") ";
        tableBudget = outerBudget;
        commonTables.add(new SharedTable("w", types));
        return clause;
    }

    /** Hides which of several equal rows query has chosen. */
    private static String normalizeOutputs(String query, List<ValueType> types) {
        if (types.stream().noneMatch(ValueType::hasEqualRepresentations)) {
            return query;
        }
        return IntStream.range(0, types.size())
                .mapToObj(index -> types.get(index).normalizeValue("c" + index) + " AS c" + index)
                .collect(Collectors.joining(", ", "SELECT ", " FROM (" + query + ") n"));
    }

    /** Sorts by all columns, so that ties are equal rows. */
    private String appendOrderAndLimit(String query, List<ValueType> types) {
        int columnCount = types.size();
        int firstIndex = choices.chooseBelow(columnCount);
        String order = IntStream.range(0, columnCount)
                .mapToObj(index -> (1 + (firstIndex + index) % columnCount) + chooseDirection(choices))
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
        return normalizeOutputs(
                query
                        + order
                        + (choices.chooseWithPercent(25) ? " OFFSET " + choices.chooseBelow(4) : "")
                        + choices.chooseFrom(
                                "", " LIMIT " + choices.chooseBelow(8), " LIMIT 2", " FETCH FIRST 3 ROWS WITH TIES"),
                types);
    }

    private String generateBody(List<ValueType> types, List<TypedSql> outerColumns) {
        if (aliasCount < 8 && choices.chooseWithPercent(6)) {
            return generateDistinctOn(types, outerColumns);
        }
        if (tableBudget < 2 || !choices.chooseWithPercent(15)) {
            return generateSelect(types, outerColumns, false);
        }
        String operator = choices.chooseFrom("UNION", "UNION", "INTERSECT", "EXCEPT") + choices.chooseFrom("", " ALL");
        String query = "(" + generateQuery(types, outerColumns) + ") " + operator + " ("
                + generateQuery(types, outerColumns) + ")";
        return operator.equals("UNION ALL") ? query : normalizeOutputs(query, types);
    }

    /** Sorts by all input columns, so that ties are equal rows. */
    private String generateDistinctOn(List<ValueType> types, List<TypedSql> outerColumns) {
        List<String> items = new ArrayList<>();
        List<String> sortKeys = new ArrayList<>();
        for (ValueType type : types) {
            String column = "a.c" + items.size();
            boolean isSet = type == ValueType.INTEGER && choices.chooseWithPercent(50);
            items.add((isSet ? "generate_series(" + column + " % 3, 1)" : column) + " AS c" + items.size());
            sortKeys.add(column + chooseDirection(choices));
        }
        // Without OFFSET, PostgreSQL takes c0 as unique although a set repeats it, and a join stops at the first match.
        return normalizeOutputs(
                "SELECT * FROM (SELECT * FROM (SELECT DISTINCT ON (a.c0) " + String.join(", ", items) + " FROM ("
                        + generateQuery(types, outerColumns) + ") a ORDER BY " + String.join(", ", sortKeys)
                        + ") b OFFSET 0) b",
                types);
    }

    private String generateSelect(List<ValueType> types, List<TypedSql> outerColumns, boolean isSingleRow) {
        Source source = generateSource(outerColumns);
        ExpressionGenerator inputExpressions = createExpressions(source.columns(), outerColumns);
        List<String> conditions = new ArrayList<>();
        int linkPercent = readsLargeTables ? 100 : 70;
        while (!outerColumns.isEmpty() && choices.chooseWithPercent(conditions.isEmpty() ? linkPercent : 20)) {
            conditions.add(inputExpressions.generateLink(source.columns(), outerColumns));
        }
        while (choices.chooseWithPercent(conditions.isEmpty() ? 55 : 20)) {
            conditions.add(inputExpressions.generateCondition());
        }
        String clauses =
                " FROM " + source.sql() + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
        List<TypedSql> values = source.columns();
        List<TypedSql> calls = new ArrayList<>();
        if (isSingleRow || choices.chooseWithPercent(30)) {
            List<TypedSql> keys =
                    isSingleRow || choices.chooseWithPercent(20) ? List.of() : generateKeys(source.columns());
            CallGenerator aggregates = new CallGenerator(choices, this, source.columns());
            calls.addAll(choices.generateList(3, () -> aggregates.generateAggregate("")));
            clauses += keys.isEmpty() ? " GROUP BY ()" : generateGroupBy(keys, calls);
            values = Stream.concat(keys.stream().map(TypedSql::normalizeValue), calls.stream())
                    .toList();
            if (choices.chooseWithPercent(20)) {
                clauses += " HAVING "
                        + generateWithoutSubqueries(
                                () -> createExpressions(calls, outerColumns).generateCondition());
            }
            if (keys.isEmpty() && choices.chooseWithPercent(80)) {
                clauses = clauses.replaceFirst(" GROUP BY \\(\\)$", "");
            }
        }
        boolean isGrouped = !calls.isEmpty();
        // PostgreSQL 15 skips the sort of a window over grouping sets if WHERE makes a key constant, and returns wrong
        // rows.
        boolean hasGroupingSets = isGrouped && calls.getLast().text().startsWith("GROUPING");
        if (!isSingleRow && choices.chooseWithPercent(18) && !hasGroupingSets) {
            CallGenerator windows = new CallGenerator(choices, this, values);
            Supplier<List<TypedSql>> windowCalls =
                    () -> List.of(windows.generateWindowCall(true), windows.generateWindowCall(false));
            calls.addAll(0, generateWithoutSubqueries(windowCalls));
        }
        ExpressionGenerator outputs = createExpressions(values, outerColumns);
        Supplier<String> selectList =
                () -> generateSelectList(types, calls, outputs, isSingleRow || isGrouped, !isSingleRow);
        String tail = (isGrouped ? generateWithoutSubqueries(selectList) : selectList.get()) + clauses;
        return choices.chooseWithPercent(12) ? normalizeOutputs("SELECT DISTINCT " + tail, types) : "SELECT " + tail;
    }

    /** Uses each call at most once, and the first one in any case if mustUseCall. */
    private String generateSelectList(
            List<ValueType> types,
            List<TypedSql> calls,
            ExpressionGenerator outputs,
            boolean mustUseCall,
            boolean canReturnSets) {
        List<TypedSql> unusedCalls = new ArrayList<>(calls);
        List<String> items = new ArrayList<>();
        for (ValueType type : types) {
            TypedSql call = unusedCalls.stream()
                    .filter(candidate -> candidate.type() == type)
                    .findFirst()
                    .orElse(null);
            String value = outputs.generateValue(type);
            if (call != null) {
                unusedCalls.remove(call);
                value = call.text();
            } else if (mustUseCall && items.isEmpty()) {
                value = "CASE WHEN " + calls.getLast().text() + " IS NOT NULL THEN " + value + " END";
            } else if (canReturnSets && type == ValueType.INTEGER && choices.chooseWithPercent(12)) {
                value = outputs.generateSetCall();
            }
            items.add(value + " AS c" + items.size());
        }
        return String.join(", ", items);
    }

    /** An aggregate or a key expression inside a subquery would belong to a different query level. */
    private <T> T generateWithoutSubqueries(Supplier<T> generator) {
        boolean savedValue = allowsSubqueries;
        allowsSubqueries = false;
        T result = generator.get();
        allowsSubqueries = savedValue;
        return result;
    }

    private List<TypedSql> generateKeys(List<TypedSql> columns) {
        return choices.generateList(3, () -> {
            TypedSql column = choices.chooseFrom(columns);
            return choices.chooseWithPercent(80)
                    ? column
                    : new TypedSql(
                            "coalesce(" + column.text() + ", " + column.type().generateLiteral(choices) + ")",
                            column.type());
        });
    }

    /** May add a GROUPING call to calls. */
    private String generateGroupBy(List<TypedSql> keys, List<TypedSql> calls) {
        String list = keys.stream().map(TypedSql::text).collect(Collectors.joining(", "));
        // PostgreSQL 15 confuses two keys of grouping sets if a derived table defines both as the same column.
        boolean canHaveAliases = keys.stream().distinct().count() > 1
                && keys.stream().anyMatch(key -> key.text().startsWith("s"));
        if (choices.chooseWithPercent(70) || list.contains("coalesce") || canHaveAliases) {
            return " GROUP BY " + list;
        }
        TypedSql key = choices.chooseFrom(keys);
        calls.addFirst(new TypedSql(
                choices.chooseFrom("rank(", "dense_rank(") + key.text() + ") WITHIN GROUP (ORDER BY " + key.text()
                        + chooseDirection(choices) + ")",
                ValueType.INTEGER));
        calls.add(new TypedSql("GROUPING(" + list + ")", ValueType.INTEGER));
        return " GROUP BY "
                + choices.chooseFrom(
                        "ROLLUP (" + list + ")", "CUBE (" + list + ")", "GROUPING SETS (" + list + ", (" + list + "))");
    }

    Source generateSource(List<TypedSql> outerColumns) {
        Source source = generatePrimary(outerColumns);
        boolean canJoin =
                !readsLargeTables || RandomSchema.isKey(source.columns().getFirst());
        while (canJoin && tableBudget > 0 && choices.chooseWithPercent(50)) {
            source = generateJoin(source, outerColumns);
        }
        return source;
    }

    private Source generateJoin(Source left, List<TypedSql> outerColumns) {
        String kind = choices.chooseFrom("JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
        boolean isLateral = !kind.startsWith("RIGHT") && !kind.startsWith("FULL") && choices.chooseWithPercent(18);
        Source right;
        if (isLateral) {
            right = generateLateralItem(Stream.concat(left.columns().stream(), outerColumns.stream())
                    .toList());
        } else if (tableBudget > 1 && !readsLargeTables && choices.chooseWithPercent(15)) {
            Source nested = generateJoin(generatePrimary(outerColumns), outerColumns);
            right = new Source("(" + nested.sql() + ")", nested.columns());
        } else {
            right = readsLargeTables ? readAnyTable() : generatePrimary(outerColumns);
        }
        List<TypedSql> columns =
                Stream.concat(left.columns().stream(), right.columns().stream()).toList();
        ExpressionGenerator expressions = createExpressions(columns, outerColumns);
        String condition = isLateral && choices.chooseWithPercent(70)
                ? "true"
                : expressions.generateLink(right.columns(), left.columns());
        if (choices.chooseWithPercent(35)) {
            condition += (readsLargeTables || choices.chooseWithPercent(75) ? " AND " : " OR ")
                    + (kind.startsWith("FULL")
                            ? generateWithoutSubqueries(expressions::generateCondition)
                            : expressions.generateCondition());
        }
        return new Source(
                left.sql() + " " + kind + (isLateral ? " LATERAL " : " ") + right.sql() + " ON " + condition, columns);
    }

    private Source generateLateralItem(List<TypedSql> visibleColumns) {
        if (choices.chooseWithPercent(75)) {
            return generateDerivedTable(visibleColumns);
        }
        tableBudget--;
        ExpressionGenerator expressions = createExpressions(visibleColumns, List.of());
        String first = expressions.generateValue(ValueType.INTEGER);
        String second = expressions.generateValue(ValueType.INTEGER);
        String call = choices.chooseFrom(
                "generate_series(1, " + first + " % 4)",
                "unnest(" + expressions.generateValue(ValueType.ARRAY) + ")",
                "unnest(ARRAY[" + first + ", " + second + "])",
                "(VALUES (" + first + "), (" + second + "))");
        return nameSource(call, List.of(ValueType.INTEGER));
    }

    private Source generatePrimary(List<TypedSql> outerColumns) {
        if (!commonTables.isEmpty() && choices.chooseWithPercent(55)) {
            tableBudget--;
            return nameSource(
                    commonTables.getFirst().name(), commonTables.getFirst().types());
        } else if (tableBudget > 0 && aliasCount < 8 && choices.chooseWithPercent(22)) {
            return generateDerivedTable(outerColumns);
        }
        return readAnyTable();
    }

    private Source readAnyTable() {
        boolean isLarge = readsLargeTables && choices.chooseWithPercent(85);
        return readTable(choices.chooseFrom(isLarge ? schema.getLargeTables() : schema.getSmallTables()));
    }

    private Source generateDerivedTable(List<TypedSql> outerColumns) {
        aliasCount++;
        List<ValueType> types = choices.generateList(4, choices::chooseType);
        return nameSource("(" + generateQuery(types, outerColumns) + ")", types);
    }

    private Source nameSource(String sql, List<ValueType> types) {
        String alias = "s" + aliasCount++;
        List<String> names =
                IntStream.range(0, types.size()).mapToObj(index -> "c" + index).toList();
        return new Source(
                sql + " " + alias + " (" + String.join(", ", names) + ")",
                IntStream.range(0, types.size())
                        .mapToObj(index -> new TypedSql(alias + "." + names.get(index), types.get(index)))
                        .toList());
    }

    Source readTable(RandomSchema.Table table) {
        tableBudget--;
        String alias = "r" + aliasCount++;
        return new Source(
                table.name() + " " + alias,
                table.columns().stream()
                        .map(column -> new TypedSql(alias + "." + column.text(), column.type()))
                        .toList());
    }

    ExpressionGenerator createExpressions(List<TypedSql> localColumns, List<TypedSql> outerColumns) {
        return new ExpressionGenerator(choices, this, localColumns, outerColumns);
    }
}
