package io.nyala.benchmark.suite;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.nyala.benchmark.suite.QuerySuite.TableDefinition;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** An in-process ClickHouse, from the native library of the npm package chdb, with a view of each table's Parquet files. */
@SuppressWarnings("restricted")
final class ClickHouse implements AutoCloseable {
    private static final String NPM_PACKAGE = "chdb@3.4.0";
    /** They select the standard's treatment of NULL, names and set operations, and a result format that loses nothing. */
    private static final String SETTINGS = """
            SET join_use_nulls = 1, group_by_use_nulls = 1, aggregate_functions_null_for_empty = 1, cast_keep_nullable = 1,
            prefer_column_name_to_alias = 1, joined_subquery_requires_alias = 0, union_default_mode = 'DISTINCT',
            intersect_default_mode = 'DISTINCT', except_default_mode = 'DISTINCT', session_timezone = 'UTC',
            output_format_json_quote_64bit_integers = 0, use_query_condition_cache = 0, max_execution_time = 120""";

    private static final long MEMORY_BYTES_PER_THREAD = 3L << 29;
    private static final Pattern PERCENTILE =
            Pattern.compile("percentile_cont\\(([\\d.]+)\\) WITHIN GROUP \\(ORDER BY (\\w+)\\)");

    private static final Pattern JSON_PATH = Pattern.compile("(\\w+)::json((?: -> '\\w+')* ->> '\\w+')");
    private static final Pattern SHIFT = Pattern.compile("\\b(lag|lead)\\((\\w+)");

    private final SymbolLookup library;
    private final MemorySegment connectionPointer;
    private final Connection duckDb;
    private final Map<String, List<Integer>> columnTypesBySql = new HashMap<>();

    /** Installs the library in the directory of data unless it is there. duckDb tells the types of each result. */
    ClickHouse(SuiteData data, Connection duckDb) throws IOException, InterruptedException, SQLException {
        this.duckDb = duckDb;
        library = SymbolLookup.libraryLookup(installLibrary(data.directory().resolve("chdb")), Arena.global());
        // The JVM needs its own handler of SIGSEGV.
        callFunction("chdb_set_signal_handlers_enabled", FunctionDescriptor.ofVoid(JAVA_INT), 0);
        MemorySegment arguments =
                Arena.global().allocateFrom(ADDRESS, Arena.global().allocateFrom("clickhouse"));
        connectionPointer = (MemorySegment) callFunction(
                "chdb_connect",
                FunctionDescriptor.of(ADDRESS.withTargetLayout(ADDRESS), JAVA_INT, ADDRESS),
                1,
                arguments);
        if (connectionPointer.address() == 0) {
            throw new SQLException("chdb_connect returned NULL");
        }
        int threadCount = Runtime.getRuntime().availableProcessors();
        executeSql(SETTINGS
                + ", max_memory_usage = %d, max_threads = %d"
                        .formatted(MEMORY_BYTES_PER_THREAD * threadCount, threadCount));
        executeSql(
                "CREATE FUNCTION string_to_array AS (text, separator) -> splitByString(separator, assumeNotNull(text))");
        executeSql("CREATE FUNCTION split_part AS (text, separator, n) -> string_to_array(text, separator)[n]");
        for (TableDefinition table : data.suite().listTables()) {
            executeSql("CREATE VIEW %s AS SELECT * FROM file(%s, Parquet)"
                    .formatted(
                            table.name(),
                            SuiteData.quoteLiteral(data.getTableDirectory(table).resolve("*.parquet"))));
        }
    }

    QueryAnswer fetchAnswer(String sql) throws SQLException {
        List<Integer> columnTypes = getColumnTypes(sql);
        byte[] json = executeSql(translateSql(sql));
        List<List<Object>> rows = JsonMapper.shared()
                .readerFor(Map.class)
                .<Map<String, List<List<Object>>>>readValue(json)
                .getOrDefault("data", List.of());
        for (List<Object> row : rows) {
            for (int index = 0; index < row.size(); index++) {
                row.set(index, convertValue(row.get(index), columnTypes.get(index)));
            }
        }
        return new QueryAnswer(rows);
    }

    @Override
    public void close() {
        callFunction("chdb_close_conn", FunctionDescriptor.ofVoid(ADDRESS), connectionPointer);
    }

    private static String translateSql(String sql) {
        String translated = PERCENTILE.matcher(sql).replaceAll("quantileExactInclusive($1)($2)");
        translated = JSON_PATH
                .matcher(translated)
                .replaceAll(match -> "JSONExtractString($1" + match.group(2).replaceAll(" ->>?", ",") + ")");
        return SHIFT.matcher(translated).replaceAll("$1(toNullable($2)");
    }

    /** ClickHouse returns a boolean as a number, and a timestamp that is truncated to a week or more as a date. */
    private static @Nullable Object convertValue(@Nullable Object value, int jdbcType) {
        return switch (value) {
            case null -> null;
            case Number number when jdbcType == Types.BOOLEAN -> Boolean.toString(number.intValue() != 0);
            case Number number -> number.doubleValue();
            case String text
            when jdbcType == Types.TIMESTAMP ->
                Timestamp.valueOf(text.contains(" ") ? text : text + " 00:00:00")
                        .toString();
            default -> value.toString();
        };
    }

    private List<Integer> getColumnTypes(String sql) throws SQLException {
        List<Integer> types = columnTypesBySql.computeIfAbsent(sql, _ -> new ArrayList<>());
        if (types.isEmpty()) {
            try (PreparedStatement statement = duckDb.prepareStatement(sql)) {
                ResultSetMetaData metadata = statement.getMetaData();
                for (int column = 1; column <= metadata.getColumnCount(); column++) {
                    types.add(metadata.getColumnType(column));
                }
            }
        }
        return types;
    }

    private byte[] executeSql(String sql) throws SQLException {
        try (Arena arena = Arena.ofConfined()) {
            Object result = callFunction(
                    "chdb_query",
                    FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS),
                    connectionPointer.get(ADDRESS, 0),
                    arena.allocateFrom(sql),
                    arena.allocateFrom("JSONCompact"));
            try {
                MemorySegment error = (MemorySegment)
                        callFunction("chdb_result_error", FunctionDescriptor.of(ADDRESS, ADDRESS), result);
                if (error.address() != 0) {
                    throw new SQLException(error.reinterpret(Long.MAX_VALUE)
                            .getString(0)
                            .lines()
                            .findFirst()
                            .orElse(""));
                }
                MemorySegment buffer = (MemorySegment)
                        callFunction("chdb_result_buffer", FunctionDescriptor.of(ADDRESS, ADDRESS), result);
                return buffer.reinterpret((Long)
                                callFunction("chdb_result_length", FunctionDescriptor.of(JAVA_LONG, ADDRESS), result))
                        .toArray(JAVA_BYTE);
            } finally {
                callFunction("chdb_destroy_query_result", FunctionDescriptor.ofVoid(ADDRESS), result);
            }
        }
    }

    private Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        try {
            return Linker.nativeLinker()
                    .downcallHandle(library.findOrThrow(name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the call of " + name + " failed", e);
        }
    }

    private static Path installLibrary(Path directory) throws IOException, InterruptedException {
        Path packages = directory.resolve("node_modules");
        if (!Files.exists(packages)) {
            List<String> command = List.of(
                    "npm",
                    "install",
                    "--silent",
                    "--no-audit",
                    "--ignore-scripts",
                    "--prefix",
                    directory.toString(),
                    NPM_PACKAGE);
            if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
                throw new IOException(String.join(" ", command) + " failed");
            }
        }
        try (Stream<Path> files = Files.walk(packages)) {
            return files.filter(file -> file.endsWith("libchdb.so"))
                    .findFirst()
                    .orElseThrow(() -> new IOException(packages + " has no libchdb.so"));
        }
    }
}
