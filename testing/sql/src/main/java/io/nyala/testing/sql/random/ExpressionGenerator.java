package io.nyala.testing.sql.random;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates expressions that cannot fail and whose value does not depend on the evaluation order. */
final class ExpressionGenerator {
    private final Choices choices;
    private final QueryGenerator queries;
    private final List<TypedSql> localColumns;
    private final List<TypedSql> outerColumns;

    ExpressionGenerator(
            Choices choices, QueryGenerator queries, List<TypedSql> localColumns, List<TypedSql> outerColumns) {
        this.choices = choices;
        this.queries = queries;
        this.localColumns = localColumns;
        this.outerColumns = outerColumns;
    }

    TypedSql generateAny() {
        if (!localColumns.isEmpty() && choices.chooseWithPercent(55)) {
            return choices.chooseFrom(localColumns);
        }
        ValueType type = choices.chooseType();
        return new TypedSql(generateValue(type), type);
    }

    String generateValue(ValueType type) {
        if (!outerColumns.isEmpty() && queries.canAddProbe() && choices.chooseWithPercent(20)) {
            return queries.generateOuterValueSubquery(
                    type, choices.chooseWithPercent(70) ? localColumns : getVisibleColumns());
        }
        return generateValue(type, choices.chooseBelow(3));
    }

    /** Returns a value that differs, where type allows it, between equal values of a column such as 1.0 and 1.00. */
    String generateRepresentationProbe(ValueType type) {
        String text =
                "(" + generateLeaf(choices.chooseFrom(List.of(ValueType.NUMERIC, ValueType.DOUBLE, ValueType.INTERVAL)))
                        + ")::text";
        return switch (type) {
            case TEXT -> text;
            case INTEGER -> "length(" + text + ")";
            default -> generateValue(type);
        };
    }

    /** Returns a call that yields up to a few integers. */
    String generateSetCall() {
        return fillTemplate(
                choices.chooseFrom("unnest($a)", "generate_series(1, $i % 4)", "(unnest(ARRAY[$i, 2]) + 1)"), 0);
    }

    String generateCondition() {
        return generateCondition(choices.chooseBelow(3));
    }

    /** Compares a column of left with one of right, mostly for equality. Large tables are linked by their keys. */
    String generateLink(List<TypedSql> left, List<TypedSql> right) {
        List<TypedSql> leftKeys = left.stream().filter(RandomSchema::isKey).toList();
        List<TypedSql> rightKeys = right.stream().filter(RandomSchema::isKey).toList();
        if (queries.readsLargeTables() && !leftKeys.isEmpty() && !rightKeys.isEmpty()) {
            return choices.chooseFrom(leftKeys).text() + " = "
                    + choices.chooseFrom(rightKeys).text();
        }
        TypedSql first = choices.chooseFrom(left);
        List<TypedSql> candidates = right.stream()
                .filter(column -> column.type() == first.type()
                        || (column.type().isNumber() && first.type().isNumber() && choices.chooseWithPercent(20)))
                .toList();
        String operator =
                choices.chooseWithPercent(75) ? "=" : choices.chooseFrom("<", ">=", "<>", "IS NOT DISTINCT FROM");
        return "(" + first.text() + " " + operator + " "
                + (candidates.isEmpty()
                        ? first.type().generateLiteral(choices)
                        : choices.chooseFrom(candidates).text()) + ")";
    }

    private String generateLeaf(ValueType type) {
        List<TypedSql> source = !outerColumns.isEmpty() && choices.chooseWithPercent(25) ? outerColumns : localColumns;
        List<TypedSql> candidates =
                source.stream().filter(column -> column.type() == type).toList();
        if (!candidates.isEmpty() && choices.chooseWithPercent(80)) {
            return choices.chooseFrom(candidates).text();
        }
        return choices.chooseWithPercent(8) ? type.formatNull() : type.generateLiteral(choices);
    }

    private String generateValue(ValueType type, int depth) {
        if (depth <= 0) {
            return generateLeaf(type);
        }
        Supplier<String> operand = () -> generateValue(type, depth - 1 - choices.chooseBelow(2));
        return switch (choices.chooseBelow(14)) {
            case 0 -> "coalesce(" + operand.get() + ", " + operand.get() + ")";
            case 1 -> choices.chooseFrom("nullif(", "greatest(", "least(") + operand.get() + ", " + operand.get() + ")";
            case 2 ->
                "CASE WHEN " + generateCondition(depth - 1) + " THEN " + operand.get()
                        + (choices.chooseWithPercent(70) ? " ELSE " + operand.get() : "") + " END";
            case 3 ->
                "CASE " + generateLeaf(ValueType.INTEGER) + " WHEN 1 THEN " + operand.get() + " WHEN "
                        + generateLeaf(ValueType.INTEGER) + " THEN " + operand.get() + " END";
            case 4, 5 ->
                queries.canAddQuery() ? queries.generateScalarSubquery(type, getVisibleColumns()) : operand.get();
            case 6 -> generateGuardedValue(operand);
            default ->
                type == ValueType.BOOLEAN
                        ? generateCondition(depth - 1)
                        : fillTemplate(chooseTemplate(type), depth - 1);
        };
    }

    /** Returns a CASE whose inner condition fails on the rows that its outer condition excludes. */
    private String generateGuardedValue(Supplier<String> result) {
        String number = generateLeaf(ValueType.INTEGER);
        String text = generateLeaf(ValueType.TEXT);
        return choices.chooseFrom(
                        "CASE WHEN " + number + " <> 0 THEN CASE WHEN 12 / " + number + " > 2",
                        "CASE WHEN " + text + " ~ '^[0-9]+$' THEN CASE WHEN " + text + "::integer > 2")
                + " THEN " + result.get() + " END ELSE " + result.get() + " END";
    }

    /** In a template, $i, $n, $f, $t, $d, $s, $b, $v and $a stand for operands of the types in the order of ValueType. */
    private String chooseTemplate(ValueType type) {
        return switch (type) {
            case INTEGER ->
                choices.chooseFrom(
                        "($i + $i)",
                        "($i - $i)",
                        "($i::bigint * $i)",
                        "($i / nullif($i, 0))",
                        "($i % 3)",
                        "(- $i)",
                        "abs($i)",
                        "length($t)",
                        "($d - $d)",
                        "$n::integer",
                        "$f::bigint",
                        "$b::integer",
                        "strpos($t, $t)",
                        "extract(day FROM $d)::integer",
                        "($i + 1)",
                        "scale($n)",
                        "extract(day FROM $v)::integer",
                        "cardinality($a)",
                        "$a[1]",
                        "(ARRAY[$i, $i])[$i]");
            case NUMERIC ->
                choices.chooseFrom(
                        "($n + $n)",
                        "($n - $i)",
                        "($n * $i)",
                        "round($n * $n, 2)",
                        "round($n / nullif($n, 0), 2)",
                        "abs($n)",
                        "floor($n)",
                        "round($n, 1)",
                        "$i::numeric",
                        "($n % 2)",
                        "$n::numeric(12,1)",
                        "coalesce($n, 0)",
                        "CASE WHEN $b THEN $n ELSE $i END",
                        "greatest($n, $i)",
                        "extract(hour FROM $s)");
            case DOUBLE ->
                choices.chooseFrom("($f + $f)", "($f - $i)", "($f * 2)", "abs($f)", "ceil($f)", "$i::float8");
            case TEXT ->
                choices.chooseFrom(
                        "($t || $t)",
                        "upper($t)",
                        "substr($t, 1, 2)",
                        "left($t, $i::integer)",
                        "$i::text",
                        "$d::text",
                        "$s::text",
                        "to_char($s::timestamptz, 'DD HH24:MI TZ')",
                        "to_char($n, 'FM990.9S')",
                        "$n::text",
                        "$f::text",
                        "$v::text",
                        "replace($t, 'a', $t)",
                        "concat($t, $i)",
                        "trim($t)",
                        "split_part($t, ' ', 1)",
                        "$t::varchar(2)");
            case DATE ->
                choices.chooseFrom(
                        "($d + ($i % 40)::integer)",
                        "($d - 1)", "$s::date", "date_trunc('month', $d::timestamp)::date");
            case TIMESTAMP ->
                choices.chooseFrom(
                        "$d::timestamp",
                        "($s + INTERVAL '1 month')",
                        "($d - INTERVAL '90 minutes')",
                        "date_trunc('day', $s)",
                        "($s + $v)",
                        "$d::timestamptz",
                        "($s AT TIME ZONE 'MSK')",
                        "($s AT TIME ZONE 'America/Chicago')");
            case INTERVAL -> choices.chooseFrom("($v + $v)", "(- $v)", "($v * ($i % 3))");
            case ARRAY -> choices.chooseFrom("ARRAY[$i, $i]::bigint[]", "($a || $a)", "$a[2:3]");
            case BOOLEAN ->
                choices.chooseFrom(
                        "($t LIKE 'a%')",
                        "($t NOT LIKE '%b_')",
                        "($t ILIKE $t)",
                        "($t ~ '^n.*t')",
                        "($b IS NOT TRUE)",
                        "($b IS FALSE)",
                        "($i < $n)",
                        "($n = $f)",
                        "($d <= $s)",
                        "($s::date = $d)",
                        "($s >= '2026-01-31')",
                        "($n IN (0.25::real, $i, 1))",
                        "(($i, $t) < ($i, $t))",
                        "(($i, $b) IN ((1, true), ($i, $b)))",
                        "($i = ANY (ARRAY[$i, $i]))",
                        "($i::numeric > 2.5)",
                        "($i <> ALL ($a))",
                        "($a && $a)",
                        "($t >= $t)",
                        "$b");
        };
    }

    private String fillTemplate(String template, int depth) {
        StringBuilder text = new StringBuilder();
        int copiedLength = 0;
        for (int index = template.indexOf('$'); index >= 0; index = template.indexOf('$', copiedLength)) {
            ValueType type = ValueType.values()["inftdsbva".indexOf(template.charAt(index + 1))];
            text.append(template, copiedLength, index)
                    .append('(')
                    .append(generateValue(type, depth))
                    .append(')');
            copiedLength = index + 2;
        }
        return text.append(template.substring(copiedLength)).toString();
    }

    private String generateCondition(int depth) {
        ValueType type = choices.chooseType();
        Supplier<String> operand = () -> generateValue(type, depth - choices.chooseBelow(2));
        Supplier<String> bound =
                () -> choices.chooseWithPercent(60) ? type.generateLiteral(choices) : generateLeaf(type);
        String condition = switch (choices.chooseBelow(depth > 0 ? 16 : 12)) {
            case 0 -> operand.get() + choices.chooseFrom(" IS NULL", " IS NOT NULL");
            case 1 ->
                operand.get() + choices.chooseFrom(" BETWEEN ", " NOT BETWEEN ") + bound.get() + " AND " + bound.get();
            case 2 ->
                operand.get() + choices.chooseFrom(" IN (", " NOT IN (")
                        + String.join(", ", choices.generateList(4, bound)) + ")";
            case 3 ->
                operand.get() + choices.chooseFrom(" IS DISTINCT FROM ", " IS NOT DISTINCT FROM ") + operand.get();
            case 4 -> fillTemplate(chooseTemplate(ValueType.BOOLEAN), depth - 1);
            case 5, 6, 7 -> queries.canAddQuery() ? generateSubqueryTest() : operand.get() + " <> " + bound.get();
            case 12, 13 -> generateCondition(depth - 1) + " OR " + generateCondition(depth - 1);
            case 14 -> generateCondition(depth - 1) + " AND " + generateCondition(depth - 1);
            case 15 -> "NOT " + generateCondition(depth - 1);
            default -> operand.get() + chooseComparison() + bound.get();
        };
        return "(" + condition + ")";
    }

    private String chooseComparison() {
        return choices.chooseFrom(" = ", " <> ", " < ", " <= ", " > ", " >= ");
    }

    private String generateSubqueryTest() {
        List<ValueType> types = choices.generateList(choices.chooseWithPercent(20) ? 2 : 1, choices::chooseType);
        String subquery = "(" + queries.generateQuery(types, getVisibleColumns()) + ")";
        String operand = types.stream().map(this::generateLeaf).collect(Collectors.joining(", ", "(", ")"));
        return switch (choices.chooseBelow(5)) {
            case 0, 1 -> choices.chooseFrom("EXISTS ", "NOT EXISTS ") + subquery;
            case 2, 3 -> operand + choices.chooseFrom(" IN ", " NOT IN ") + subquery;
            default -> operand + chooseComparison() + choices.chooseFrom("ANY ", "ALL ") + subquery;
        };
    }

    private List<TypedSql> getVisibleColumns() {
        return Stream.concat(localColumns.stream(), outerColumns.stream()).toList();
    }
}
