package io.nyala.testing.sql.function;

import io.nyala.function.FunctionKind;
import io.nyala.function.library.FunctionFamily;
import io.nyala.function.registry.Overload;
import io.nyala.function.registry.TypePattern;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.PostgresServer;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares every function, operator and cast with PostgreSQL 15, on seeded samples of edge values. Each call runs once
 * on constants, and once over columns. The properties nyala.seed and nyala.sampleCount change the samples.
 */
class FunctionDifferentialTest {
    private static final long SEED = Long.getLong("nyala.seed", 1);
    private static final int SAMPLE_COUNT = Integer.getInteger("nyala.sampleCount", 6);

    /** Functions that PostgreSQL 15 lacks, that need special syntax, or whose result is the current time. */
    private static final String SKIPPED_NAMES =
            "\\$.*|any_value|approx_.*|now|.*_timestamp(?<!make_timestamp|to_timestamp)|current_date|localtime.*|normalize|row_to_json|_pg_expandarray";

    private static final String INEXACT_NAMES =
            "exp|ln|log|log10|pow|power|\\^|cbrt|\\|\\|/|a?(sin|cos|tan)[h2]?d?|cotd?|sum|avg|var.*|stddev.*|co.*r.*|regr.*";
    private static final List<String> ELEMENT_TYPES = List.of("int4", "text", "float8");

    private static LocalCluster cluster;
    private static PostgresServer postgres;
    private static Connection postgresConnection;
    private static Connection nyalaConnection;

    private final Random random = new Random(SEED);
    private final ResultComparer comparer = new ResultComparer(postgresConnection, nyalaConnection);

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        postgres = PostgresServer.start();
        cluster = LocalCluster.start(directory, 1);
        postgresConnection = postgres.openConnection();
        LocalCluster.executeSql(postgresConnection, ResultComparer.ROUND_FLOAT_DEFINITION);
        nyalaConnection = cluster.openConnection(0);
        for (Connection connection : List.of(postgresConnection, nyalaConnection)) {
            LocalCluster.executeSql(connection, "SET TIME ZONE 'America/New_York'");
        }
    }

    @AfterAll
    static void stopServers() throws Exception {
        if (cluster != null) {
            cluster.close();
        }
        if (postgres != null) {
            postgres.close();
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"SESSION", "WINDOW", "APPROXIMATE_AGGREGATE", "EXTENSION", "EXTENSION_AGGREGATE", "NESTED"})
    void everyOverloadMatches(FunctionFamily family) {
        for (String name : family.getNames()) {
            for (Overload overload : family.getDeclarations().getOverloads(name)) {
                if (!name.matches(SKIPPED_NAMES)
                        && !overload.declaration().isVolatile()
                        && !overload.declaration().isFallback()) {
                    int typeChoiceCount = overload.declaration().getSignature().matches(".*(numeric|any|T).*") ? 4 : 1;
                    IntStream.range(0, typeChoiceCount).forEach(_ -> compareOverload(overload, chooseTypes(overload)));
                }
            }
        }
        comparer.assertNoDifference();
    }

    @Test
    void everyCastMatches() {
        for (String source : SampleValues.TYPES) {
            for (String target : SampleValues.TYPES) {
                boolean exists = SampleValues.getGroup(source).equals(SampleValues.getGroup(target))
                        || SampleValues.getGroup(target).equals("string");
                compareCalls(
                        "cast",
                        List.of(source),
                        exists ? SAMPLE_COUNT : 1,
                        arguments -> arguments.getFirst() + "::" + target);
            }
        }
        comparer.assertNoDifference();
    }

    @Test
    void textInputMatches() {
        SampleValues.INPUTS.forEach((type, inputs) -> SampleValues.split(inputs).forEach(input -> {
            comparer.compareQuery("SELECT " + SampleValues.formatLiteral(input, type), false);
            List<String> row = List.of(SampleValues.formatLiteral(input, "text"));
            comparer.compareQuery("SELECT c0::" + type + " FROM " + formatTable(List.of(row, row)), false);
        }));
        comparer.assertNoDifference();
    }

    @Test
    void randomJsonDocumentsMatch() {
        JsonGenerator generator = new JsonGenerator(random);
        for (int count = 0; count < 10 * SAMPLE_COUNT; count++) {
            String type = count % 2 == 0 ? "json" : "jsonb";
            List<List<String>> rows = Stream.generate(() -> List.of(
                            SampleValues.formatLiteral(generator.generateDocument(), "text"),
                            SampleValues.formatLiteral(generator.generateKey(), "text")))
                    .limit(20)
                    .toList();
            // For an empty path, PostgreSQL keeps the white space before a number or boolean.
            comparer.compareQuery(
                    """
                    SELECT j::text, j -> c1, j ->> '%1$s', j -> %3$d, j ->> -1, j -> 'a' ->> c1, j #> ARRAY['%1$s', '%2$s'], j #>> ARRAY[c1, '0'], btrim(j #>> '{}', ' ' || chr(9))
                    FROM (SELECT c0::%4$s AS j, c1 FROM %5$s) documents""".formatted(
                                    generator.generateKey(),
                                    generator.generateKey(),
                                    random.nextInt(3),
                                    type,
                                    formatTable(rows)),
                    false);
            comparer.compareQuery(
                    """
                    SELECT j ? c1, j ?| ARRAY['"', c1], j ?& ARRAY['a', c1], j @> (j - c1), j @> (j -> 0), j <@ (j || other), j @> other, j || other
                    FROM (SELECT CASE WHEN c0 ~ '^\\s*[{[]' THEN c0 ELSE '[' || c0 || ']' END::jsonb AS j, c1, %s AS other FROM %s) documents""".formatted(SampleValues.formatLiteral(generator.generateDocument(), "jsonb"), formatTable(rows)),
                    false);
            for (int corruptCount = 0; corruptCount < 10; corruptCount++) {
                comparer.compareQuery(
                        "SELECT " + SampleValues.formatLiteral(generator.generateCorruptDocument(), type), false);
            }
        }
        comparer.assertNoDifference();
    }

    /** Checks overload resolution, implicit casts, and the rewriting of comparisons between a column and a constant. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s + %s",
                "%s - %s",
                "%s * %s",
                "%s / %s",
                "%s %% %s",
                "%s || %s",
                "round(%s / %s, 2)",
                "extract(epoch FROM %s - %s)",
                "%s = %s",
                "%s < %s",
                "%s >= %s",
                "%s IS DISTINCT FROM %s",
                "%1$s IN (%2$s, %2$s)",
                "%1$s <> ALL (ARRAY[%2$s, NULL])",
                "coalesce(%s, %s) IS NULL",
                "nullif(%s, %s) IS NULL"
            })
    void operandsOfDifferentTypesMatch(String template) {
        for (int count = 0; count < 10 * SAMPLE_COUNT; count++) {
            String left = chooseOne(SampleValues.TYPES);
            List<String> relatedTypes = SampleValues.TYPES.stream()
                    .filter(type -> SampleValues.getGroup(type).equals(SampleValues.getGroup(left)))
                    .toList();
            String right = chooseOne(random.nextInt(4) == 0 ? SampleValues.TYPES : relatedTypes);
            compareCalls("operator", List.of(left, right), 2, arguments -> template.formatted(arguments.toArray()));
            String untypedLiteral = SampleValues.formatLiteral(chooseOne(SampleValues.getValues(left)), "text")
                    .replace("::text)", ")");
            compareCalls(
                    "operator",
                    List.of(left),
                    1,
                    arguments -> template.formatted(arguments.getFirst(), untypedLiteral));
        }
        comparer.assertNoDifference();
    }

    @Test
    void parsingByTemplateMatches() {
        List<String> cases = SampleValues.split(
                "2024-02-29 13:45:30.123¦YYYY-MM-DD HH24:MI:SS.MS¦20240229¦YYYYMMDD¦5 Dec 2000¦DD Mon YYYY¦05 DECEMBER 69¦DD Month YY¦2024/2/3 1:02 PM¦YYYY-MM-DD HH:MI AM¦"
                        + "2023-02-29¦YYYY-MM-DD¦2024-13-01¦YYYY-MM-DD¦2024-xx-01¦YYYY-MM-DD¦2024¦YYYY-MM-DD¦2024   03¦YYYY MM¦2024-060¦YYYY-DDD¦2020-53-7¦IYYY-IW-ID¦2020-10-01¦IYYY-MM-DD¦2451187¦J¦"
                        + "44 BC¦YYYY BC¦13:00¦HH:MI¦2024-01-05T10:20:30-05:30¦YYYY-MM-DD\"T\"HH24:MI:SSTZH:TZM¦2024-01-05 10 -05¦YYYY-MM-DD HH24 TZH¦Monday 4th March 2024¦Day DDth Month YYYY¦2024 XI¦YYYY RM¦"
                        + "2024 02 40¦YYYY MM DDD¦10:20:30.1256¦HH24:MI:SS.FF3¦1999 30.15¦YYYY SS.FF1¦202401¦YYYYMMDD¦2024011¦YYYYMMDD¦2024 10¦YYYY WW¦10:20:30.5¦HH24:MI:SS.US¦2024 2025¦YYYY YYYY¦¦YYYY¦2024-01-05 extra¦YYYY-MM-DD¦01/05/24¦MM/DD/YYYY¦2024 3601¦YYYY SSSS¦"
                        + "2021-00¦IYYY-IW¦2021-10-0¦IYYY-IW-ID¦2021-10-9¦IYYY-IW-ID¦2021-00-045¦YYYY-WW-DDD¦00 000123¦FF2 US");
        for (int index = 0; index < cases.size(); index += 2) {
            String arguments = SampleValues.formatLiteral(cases.get(index), "text") + ", "
                    + SampleValues.formatLiteral(cases.get(index + 1), "text");
            comparer.compareQuery("SELECT to_date(" + arguments + "), to_timestamp(" + arguments + ")", false);
        }
        comparer.assertNoDifference();
    }

    /** Checks which text is matched, and how it is divided among groups, for greedy and lazy quantifiers. */
    @Test
    void randomRegularExpressionsMatch() {
        RegexGenerator generator = new RegexGenerator(random);
        for (int count = 0; count < 100 * SAMPLE_COUNT; count++) {
            String operands = "'" + generator.generateText() + "', '" + generator.generatePattern() + "', ";
            String flags = chooseOne(List.of("", "", "", "i", "n", "x"));
            comparer.compareQuery(
                    "SELECT regexp_like(%1$s'%2$s'), regexp_match(%1$s'%2$s'), regexp_replace(%1$s'<\\&|\\1|\\2>', 'g%2$s')"
                            .formatted(operands, flags),
                    false);
        }
        comparer.assertNoDifference();
    }

    @ParameterizedTest
    @ValueSource(strings = {"((){1,1}?)*", "((a){1,1}?)b*", "(a){1,1}?b*", "((a){1,1})b*?", "((a*){1,1}?)b*"})
    void aSingleRepetitionOfAGroupMatches(String pattern) {
        comparer.compareQuery(
                "SELECT regexp_match('abb', '%1$s'), regexp_substr('abb', '%1$s')".formatted(pattern), false);
        comparer.assertNoDifference();
    }

    @Test
    void randomIntervalLiteralsAndTemplatesMatch() {
        LiteralGenerator generator = new LiteralGenerator(random);
        for (int count = 0; count < 200 * SAMPLE_COUNT; count++) {
            comparer.compareQuery("SELECT interval '" + generator.generateInterval() + "'", false);
            comparer.compareQuery("SELECT " + generator.generateIntervalFormatting(), false);
        }
        comparer.assertNoDifference();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "extract(epoch FROM a - b) ¦ a - b",
                "a::text || c || 'x' ¦ a::text || c",
                "round(c / 7, 1) ¦ c / 7"
            })
    void callOnAGroupingKeyMatches(String callAndKey) {
        comparer.compareQuery(
                "SELECT %s FROM (VALUES (timestamp '2024-01-02', timestamp '2024-01-01', 2.5)) AS sample (a, b, c) GROUP BY %s"
                        .formatted(SampleValues.split(callAndKey).toArray()),
                false);
        comparer.assertNoDifference();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.0000000649543639e42, 2",
                "0.1234567890123456, 25",
                "381.90000000000003, 13",
                "-2.125, 2",
                "1250, -2"
            })
    void roundingAFloatMatches(String arguments) {
        comparer.compareQuery("SELECT round(" + arguments.replace(",", "::float8,") + ")", false);
        comparer.assertNoDifference();
    }

    @Test
    void castsToAPrecisionMatch() {
        for (String type : List.of("time", "timestamp", "timestamptz", "interval")) {
            for (int precision = 0; precision <= 6; precision++) {
                String suffix = "::" + type + "(" + precision + ")";
                compareCalls("cast", List.of(type), SAMPLE_COUNT, arguments -> arguments.getFirst() + suffix);
            }
        }
        comparer.assertNoDifference();
    }

    private void compareOverload(Overload overload, List<String> types) {
        String name = overload.name();
        switch (overload.declaration().getKind()) {
            case AGGREGATE, ORDERED_SET_AGGREGATE -> compareAggregate(overload, types);
            default ->
                compareCalls(
                        name,
                        types,
                        types.contains("text") ? 3 * SAMPLE_COUNT : SAMPLE_COUNT,
                        arguments -> formatCall(name, arguments));
        }
    }

    /** Compares each sample as constants, and then the successful ones as columns, with one argument constant too. */
    private void compareCalls(
            String name, List<String> types, int sampleCount, Function<List<String>, String> formatter) {
        boolean allowsRounding = name.matches(INEXACT_NAMES);
        List<List<String>> validRows = new ArrayList<>();
        for (int count = 0; count < (types.isEmpty() ? 1 : sampleCount); count++) {
            List<String> row = chooseRow(name, types, 25);
            if (comparer.compareQuery("SELECT " + formatter.apply(row), allowsRounding)) {
                validRows.add(row);
            }
        }
        if (types.isEmpty() || validRows.isEmpty()) {
            return;
        }
        List<String> arguments = getColumnNames(types.size());
        comparer.compareQuery(
                "SELECT " + formatter.apply(arguments) + " FROM " + formatTable(validRows), allowsRounding);
        if (types.size() > 1) {
            int constantIndex = random.nextInt(types.size());
            arguments.set(constantIndex, validRows.getFirst().get(constantIndex));
            comparer.compareQuery(
                    "SELECT " + formatter.apply(arguments) + " FROM "
                            + formatTable(List.of(validRows.getFirst(), validRows.getFirst())),
                    allowsRounding);
        }
    }

    private void compareAggregate(Overload overload, List<String> types) {
        String name = overload.name();
        boolean isOrderedSet = overload.declaration().getKind() == FunctionKind.ORDERED_SET_AGGREGATE;
        List<String> columnTypes = isOrderedSet ? types.subList(0, 1) : types;
        for (int count = 0; count < SAMPLE_COUNT / 3; count++) {
            List<List<String>> rows = Stream.generate(() -> chooseRow(name, columnTypes, 5))
                    .filter(row ->
                            !name.matches(INEXACT_NAMES) || !row.toString().matches(".*\\de.*"))
                    .limit(1 + random.nextInt(8))
                    .toList();
            String call = name + "(" + (types.isEmpty() ? "*" : String.join(", ", getColumnNames(types.size())))
                    + (name.endsWith("_agg") ? " ORDER BY n)" : ")");
            if (isOrderedSet) {
                String fraction = types.size() < 3
                        ? ""
                        : types.get(2).equals("float8")
                                ? chooseOne(List.of("0", "0.3", "0.5", "1", "NULL::float8"))
                                : "'{0.25,NULL,1}'::float8[]";
                call = name + "(" + fraction + ") WITHIN GROUP (ORDER BY c0" + (random.nextBoolean() ? " DESC)" : ")");
            }
            comparer.compareQuery("SELECT " + call + " FROM " + formatTable(rows), name.matches(INEXACT_NAMES));
            comparer.compareQuery(
                    "SELECT " + call + " FROM " + formatTable(rows) + " GROUP BY n % 3 ORDER BY n % 3",
                    name.matches(INEXACT_NAMES));
        }
    }

    private List<String> chooseTypes(Overload overload) {
        String elementType = chooseOne(
                overload.declaration().getSignature().contains("T[]")
                        ? ELEMENT_TYPES
                        : SampleValues.TYPES.stream()
                                .filter(type -> !type.startsWith("json"))
                                .toList());
        List<TypePattern> parameters = new ArrayList<>(overload.parameters());
        if (overload.isVariadic()) {
            parameters.addAll(Collections.nCopies(1 + random.nextInt(2), parameters.getLast()));
        }
        return parameters.stream()
                .map(parameter -> switch (parameter.form()) {
                    case MAP -> throw new IllegalArgumentException("PostgreSQL has no map type");
                    case ELEMENT, UNRESOLVED -> elementType;
                    case ARRAY -> elementType + "[]";
                    case ANY, NON_ARRAY -> chooseOne(SampleValues.TYPES);
                    case EXACT -> chooseConcreteType(parameter.type());
                })
                .toList();
    }

    private String chooseConcreteType(DataType type) {
        return switch (type.kind()) {
            case ARRAY -> chooseConcreteType(type.getElementType()) + "[]";
            case NUMERIC ->
                chooseOne(SampleValues.TYPES.stream()
                        .filter(name -> name.startsWith("numeric"))
                        .toList());
            case CHAR -> "char(5)";
            default -> type.kind().getCatalogName();
        };
    }

    private List<String> chooseRow(String name, List<String> types, int valuesPerNull) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> SampleValues.formatLiteral(
                        random.nextInt(valuesPerNull) == 0
                                ? null
                                : chooseOne(SampleValues.getArguments(name, types, index)),
                        types.get(index)))
                .toList();
    }

    private String chooseOne(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String formatCall(String name, List<String> arguments) {
        if (!Character.isLetter(name.charAt(0))) {
            return (arguments.size() == 2 ? arguments.getFirst() : "") + " " + name + " " + arguments.getLast();
        }
        boolean isSyntax = name.matches("coalesce|nullif|greatest|least");
        return (isSyntax ? name : "pg_catalog.\"" + name + "\"") + "(" + String.join(", ", arguments) + ")";
    }

    private static List<String> getColumnNames(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "c" + index)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Column n numbers the rows. */
    private static String formatTable(List<List<String>> rows) {
        String values = IntStream.range(0, rows.size())
                .mapToObj(index -> Stream.concat(Stream.of(Integer.toString(index)), rows.get(index).stream())
                        .collect(Collectors.joining(", ", "(", ")")))
                .collect(Collectors.joining(", "));
        return "(VALUES " + values + ") AS sample "
                + Stream.concat(Stream.of("n"), getColumnNames(rows.getFirst().size()).stream())
                        .collect(Collectors.joining(", ", "(", ")"));
    }
}
