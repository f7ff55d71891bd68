package io.nyala.testing.lake;

import static io.nyala.testing.lake.IcebergTables.appendRow;
import static io.nyala.testing.lake.IcebergTables.createRecord;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a refresh derives from defaults, partitions and metrics, and what it keeps of a table that leaves its namespace. */
class IcebergEntriesTest extends IcebergTestBase {
    private static final UUID PARCEL_ID = UUID.fromString("f3b1c2d4-0000-4000-8000-000000000005");

    @Test
    void uuidIsReadFromBytesWithoutAnAnnotation() throws Exception {
        Schema bytes = new Schema(optional(1, "a", Types.FixedType.ofLength(16)));
        DataFile file = appendRow(createTable("bytes", bytes, PartitionSpec.unpartitioned(), 3), (Object)
                HexFormat.of().parseHex(PARCEL_ID.toString().replace("-", "")));
        Table table =
                createTable("t", new Schema(optional(1, "a", Types.UUIDType.get())), PartitionSpec.unpartitioned(), 3);
        table.newAppend().appendFile(file).commit();
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT a FROM t WHERE a = '" + PARCEL_ID + "'")).containsExactly(PARCEL_ID.toString());
    }

    @Test
    void uuidDefaultIsAValueOfItsType() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 3);
        appendRow(table, 1, "a", "north");
        table.updateSchema()
                .addColumn("b", Types.UUIDType.get(), Literal.of(PARCEL_ID))
                .commit();
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT id FROM t WHERE b = '" + PARCEL_ID + "'")).containsExactly("1");
    }

    /** Returns a type, a value in Iceberg's internal representation, and the text or SQLSTATE that it must give. */
    static Stream<Arguments> listEdgeValues() {
        return Stream.of(
                arguments("boolean", false, "false"),
                arguments("int", Integer.MIN_VALUE, "-2147483648"),
                arguments("long", Long.MIN_VALUE, "-9223372036854775808"),
                arguments("float", 0.1f, "0.1"),
                arguments("double", Double.MIN_VALUE, "5e-324"),
                arguments("double", -0.0, "-0"),
                arguments("decimal(5,2)", new BigDecimal("-999.99"), "-999.99"),
                arguments("decimal(38,0)", new BigDecimal("9".repeat(38)), "9".repeat(38)),
                arguments("date", 2_145_042_905, "5874897-12-31"),
                arguments("time", 86_399_999_999L, "23:59:59.999999"),
                arguments("timestamp", -1L, "1969-12-31 23:59:59.999999"),
                arguments("timestamp_ns", -1000L, "1969-12-31 23:59:59.999999"),
                arguments("string", "", ""),
                arguments("string", "NULL", "NULL"),
                arguments("uuid", PARCEL_ID, PARCEL_ID.toString()),
                arguments("binary", ByteBuffer.wrap(new byte[] {-1, 0}), "\\xff00"),
                arguments("fixed[2]", ByteBuffer.wrap(new byte[] {-1, 0}), "\\xff00"),
                arguments("string", "a\0", "ERROR 22021"),
                arguments("date", Integer.MAX_VALUE, "ERROR 22008"),
                arguments("timestamp", -Long.MAX_VALUE, "ERROR 22008"),
                arguments("timestamp_ns", 500L, "ERROR 22000"));
    }

    /** The file lacks the column. Its value is a default, an identity partition, or that of a struct's field. */
    @ParameterizedTest(name = "{index}: {0} {2}")
    @MethodSource("listEdgeValues")
    void edgeValueHasOneOutcomeAsDefaultAndAsPartition(String typeName, Object value, String expected)
            throws Exception {
        Type type = Types.fromPrimitiveString(typeName);
        Path file = writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id", "FIELD_IDS {id: 1}");
        Map<String, Types.NestedField> columnsByPosition = Map.of(
                "initial",
                optional("v")
                        .withId(2)
                        .ofType(type)
                        .withInitialDefault(createLiteral(type, value))
                        .build(),
                "identity",
                optional(2, "v", type),
                "nested",
                optional(2, "v", Types.StructType.of(optional(3, "f", type))));
        SoftAssertions assertions = new SoftAssertions();
        for (String position : columnsByPosition.keySet()) {
            Schema schema = new Schema(optional(1, "id", Types.IntegerType.get()), columnsByPosition.get(position));
            String path = position.equals("nested") ? "v.f" : "v";
            PartitionSpec spec = position.equals("initial")
                    ? PartitionSpec.unpartitioned()
                    : PartitionSpec.builderFor(schema).identity(path, "part").build();
            Table table = createTable(position, schema, spec, 3);
            DataFiles.Builder entry = DataFiles.builder(table.spec())
                    .withPath(file.toString())
                    .withFileSizeInBytes(Files.size(file))
                    .withRecordCount(1);
            if (spec.isPartitioned()) {
                entry.withPartition(createRecord(table.spec().partitionType(), value));
            }
            table.newAppend().appendFile(entry.build()).commit();
            String outcome;
            try {
                execute(formatCreate(position) + "; CREATE TABLE %1$s_copy AS TABLE %1$s".formatted(position));
                outcome = String.join(",", queryRows("SELECT %s::text FROM %s_copy".formatted(path, position)));
                assertions
                        .assertThat(queryRows("SELECT id FROM %s WHERE %s = '%s'".formatted(position, path, outcome)))
                        .as(position)
                        .containsExactly("1");
            } catch (SQLException e) {
                outcome = "ERROR " + e.getSQLState();
                assertions.assertThat(e.getMessage()).as(position).contains("column \"v");
            }
            assertions.assertThat(outcome).as(position).isEqualTo(expected);
        }
        assertions.assertAll();
    }

    private static Literal<?> createLiteral(Type type, Object value) {
        return type.typeId() == Type.TypeID.TIMESTAMP_NANO ? Expressions.nanos((Long) value) : Expressions.lit(value);
    }

    @Test
    void partitionValueThatItsTypeLacksFailsNoOtherColumn() throws Exception {
        Schema schema = new Schema(
                optional(1, "id", Types.IntegerType.get()), optional(2, "seen", Types.TimestampNanoType.withoutZone()));
        Table table = createTable(
                "t", schema, PartitionSpec.builderFor(schema).identity("seen").build(), 3);
        appendRow(table, 1, LocalDateTime.parse("2026-01-01T00:00:00.0000005"));
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT id FROM t")).containsExactly("1");
        assertFails("SELECT seen FROM t", "22000");
    }

    /** The writer orders UUIDs as unsigned, and Iceberg's planner as signed. The bounds of a float omit NaN. */
    @ParameterizedTest
    @CsvSource({"uuid, true", "uuid, false", "double, false"})
    void equalityDeleteAppliesDespiteUnreliableBounds(String typeName, boolean isPartitioned) throws Exception {
        Schema schema = new Schema(optional(1, "id", Types.fromPrimitiveString(typeName)), SCHEMA.findField("region"));
        List<?> keys = typeName.equals("uuid") ? List.of(new UUID(1, 1), PARCEL_ID) : List.of(1.0, Double.NaN);
        Object absentKey = typeName.equals("uuid") ? new UUID(-1, 1) : 2.0;
        Table table = createTable(
                "t",
                schema,
                isPartitioned
                        ? PartitionSpec.builderFor(schema).identity("region").build()
                        : PartitionSpec.unpartitioned(),
                2);
        DataFile file = IcebergTables.appendRows(
                table,
                keys.stream()
                        .map(key -> createRecord(schema.asStruct(), key, "north"))
                        .toList());
        appendRow(table, keys.getLast(), "south");
        execute(formatCreate("t"));
        IcebergTables.deleteEqualRows(table, file.partition(), "id", keys.getLast(), absentKey);
        appendRow(table, keys.getLast(), "north");
        execute("REFRESH TABLE t");
        assertThat(
                        queryRows(
                                "SELECT count(*) FILTER (WHERE region = 'north'), count(*) FILTER (WHERE region = 'south') FROM t"))
                .containsExactly(isPartitioned ? "2|1" : "2|0");
    }

    @Test
    void equalityDeleteSkipsOnlyFilesWithValidDisjointBounds() throws Exception {
        Table table = createTable("t", SCHEMA, PartitionSpec.unpartitioned(), 2);
        Path inverted = writeParquet(directory.resolve("a.parquet"), "SELECT 5 AS id", "FIELD_IDS {id: 1}");
        // Only a refresh that prunes this file keeps its row.
        Path disjoint = Files.copy(inverted, directory.resolve("b.parquet"));
        table.newAppend()
                .appendFile(describeFile(inverted, Files.size(inverted), 1, 9, 1))
                .appendFile(describeFile(disjoint, Files.size(disjoint), 1, 6, 9))
                .commit();
        IcebergTables.deleteEqualRows(table, createRecord(table.spec().partitionType()), "id", 5);
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("1");
    }

    @Test
    void identityPartitionPrecedesTheNameMapping() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 2);
        table.updateProperties()
                .set("schema.name-mapping.default", NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit();
        addFile(table, writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id, NULL::text AS region"));
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT region FROM t WHERE region = 'west'")).containsExactly("west");
    }

    @Test
    void fileWithSeveralNamesOfAFieldIsReadByTheEarliestOne() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 2);
        table.updateSchema()
                .addColumn("fixed_code", Types.StringType.get())
                .addColumn("backup_code", Types.StringType.get())
                .commit();
        table.updateProperties()
                .set("schema.name-mapping.default", NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit();
        addFile(
                table,
                writeParquet(
                        directory.resolve("a.parquet"),
                        "SELECT 1 AS id, 'dropped' AS code, 'dropped too' AS backup_code, 'kept' AS fixed_code"));
        table.updateSchema().deleteColumn("code").deleteColumn("backup_code").commit();
        table.updateSchema().renameColumn("fixed_code", "backup_code").commit();
        table.updateSchema().renameColumn("backup_code", "code").commit();
        addFile(table, writeParquet(directory.resolve("b.parquet"), "SELECT 2 AS id, 'new' AS code"));
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT code FROM t ORDER BY id")).containsExactly("kept", "new");

        table.updateSchema().renameColumn("code", "fixed_code").commit();
        execute("DROP TABLE t; " + formatCreate("t"));
        assertThat(queryRows("SELECT fixed_code FROM t ORDER BY id")).containsExactly("kept", "new");
    }

    @Test
    void nestedFieldThatOnlyThePartitionHasGetsItsValue() throws Exception {
        Types.StructType address = Types.StructType.of(
                optional(5, "region", Types.StringType.get()), optional(6, "zip", Types.IntegerType.get()));
        Types.StructType origin =
                Types.StructType.of(optional(3, "dock", Types.IntegerType.get()), optional(4, "address", address));
        Schema schema = new Schema(optional(1, "id", Types.IntegerType.get()), optional(2, "origin", origin));
        Table table = createTable(
                "t",
                schema,
                PartitionSpec.builderFor(schema)
                        .identity("origin.address.region", "region")
                        .build(),
                2);
        table.updateProperties()
                .set("schema.name-mapping.default", NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit();
        appendRow(table, 1, createRecord(origin, 1, createRecord(address, "east", 10)));
        execute(formatCreate("t"));
        String dockIds = "FIELD_IDS {id: 1, origin: {__duckdb_field_id: 2, dock: 3%s}}";
        addFile(
                table,
                writeParquet(
                        directory.resolve("field.parquet"),
                        "SELECT 2 AS id, {'dock': 2, 'address': {'zip': 20}} AS origin",
                        dockIds.formatted(", address: {__duckdb_field_id: 4, zip: 6}")));
        addFile(
                table,
                writeParquet(
                        directory.resolve("struct.parquet"),
                        "SELECT 3 AS id, {'dock': 3} AS origin",
                        dockIds.formatted("")));
        addFile(table, writeParquet(directory.resolve("column.parquet"), "SELECT 4 AS id", "FIELD_IDS {id: 1}"));
        addFile(
                table,
                writeParquet(
                        directory.resolve("null.parquet"),
                        "SELECT 5 AS id, NULL::struct(dock int) AS origin",
                        dockIds.formatted("")));
        addFile(
                table,
                writeParquet(
                        directory.resolve("mapped.parquet"),
                        "SELECT 6 AS id, {'address': {'region': NULL::text}} AS origin"));

        execute("REFRESH TABLE t");

        assertThat(queryRows("SELECT id, coalesce(origin.address.region, '-') FROM t ORDER BY id"))
                .containsExactly("1|east", "2|west", "3|west", "4|west", "5|-", "6|west");
        assertThat(queryRows(
                        "SELECT to_json(origin) FROM t WHERE origin.address.region = 'west' AND id < 5 ORDER BY id"))
                .containsExactly(
                        "{\"dock\":2,\"address\":{\"region\":\"west\",\"zip\":20}}",
                        "{\"dock\":3,\"address\":{\"region\":\"west\",\"zip\":null}}",
                        "{\"dock\":null,\"address\":{\"region\":\"west\",\"zip\":null}}");

        StructLike west = createRecord(table.spec().partitionType(), "west");
        Types.StructType key =
                schema.select("origin.address.region").findType("origin").asStructType();
        IcebergTables.deleteEqualRows(
                table,
                west,
                "origin.address.region",
                createRecord(key, createRecord(key.fieldType("address").asStructType(), "west")));
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT id FROM t ORDER BY id")).containsExactly("1", "5");
    }

    @Test
    void columnThatReturnsIsShownBesideAnExcludedOne() throws Exception {
        Table table = createTable("t", SCHEMA, PartitionSpec.unpartitioned(), 2);
        appendRow(table, 1, "secret", "north");
        String firstLocation = TableUtil.metadataFileLocation(table);
        table.updateSchema().deleteColumn("region").commit();
        execute("CREATE EXTERNAL TABLE t STORED AS ICEBERG LOCATION '" + TableUtil.metadataFileLocation(table)
                + "' WITH (exclude_columns = 'code')");
        execute("ALTER EXTERNAL TABLE t SET LOCATION '" + firstLocation + "'");
        assertThat(queryRows("TABLE t")).containsExactly("1|north");
    }

    @Test
    void invertedBoundsPruneNothing() throws Exception {
        Table table = createTable("t", SCHEMA, PartitionSpec.unpartitioned(), 2);
        Path path = writeParquet(directory.resolve("a.parquet"), "SELECT 5 AS id", "FIELD_IDS {id: 1}");
        table.newAppend()
                .appendFile(describeFile(path, Files.size(path), 1, 9, 1))
                .commit();
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT id FROM t WHERE id = 5")).containsExactly("5");
    }

    @Test
    void metricsOfAWideTableFitTheHeap() throws Exception {
        int columnCount = 400;
        Schema schema = new Schema(IntStream.rangeClosed(1, columnCount)
                .mapToObj(id -> optional(id, "c" + id, Types.IntegerType.get()))
                .toList());
        Table table = createTable("t", schema, PartitionSpec.unpartitioned(), 2);
        Path path = writeParquet(directory.resolve("a.parquet"), "SELECT 5 AS c1", "FIELD_IDS {c1: 1}");
        for (int manifestIndex = 0; manifestIndex < 12; manifestIndex++) {
            AppendFiles append = table.newFastAppend();
            for (int index = 0; index < 500; index++) {
                append.appendFile(describeFile(
                        Files.createLink(directory.resolve(manifestIndex + "-" + index + ".parquet"), path),
                        Files.size(path),
                        columnCount,
                        5,
                        5));
            }
            append.commit();
        }
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("6000");
    }

    @Test
    void fullRefreshDerivesALostBitmapAgain() throws Exception {
        Table table = createTable("t", SCHEMA, PartitionSpec.unpartitioned(), 2);
        IcebergTables.deletePositions(
                table,
                IcebergTables.appendRows(
                        table, List.of(createRecord(SCHEMA.asStruct(), 1), createRecord(SCHEMA.asStruct(), 2))),
                0);
        execute(formatCreate("t"));
        try (Stream<Path> paths = Files.walk(root.resolve("cluster"))) {
            List<Path> vectorPaths =
                    paths.filter(IcebergEntriesTest::isVectorFile).toList();
            assertThat(vectorPaths).isNotEmpty();
            for (Path path : vectorPaths) {
                Files.delete(path);
            }
        }
        execute("REFRESH TABLE t FULL");
        assertThat(queryRows("SELECT id FROM t")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE %1$s.t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s.t USING (false)",
                "REVOKE SELECT ON %1$s.t FROM %1$s; GRANT SELECT (id) ON %1$s.t TO %1$s",
                "REVOKE SELECT ON %1$s.t FROM %1$s"
            })
    void schemaRefreshLiftsNoRestriction(String restriction) throws Exception {
        String name = schemaName + "_lake";
        createTable("unrestricted", SCHEMA, BY_REGION, 2);
        execute(
                "CREATE ROLE %1$s; CREATE EXTERNAL SCHEMA %1$s FROM ICEBERG CATALOG rest NAMESPACE '%2$s'; GRANT USAGE ON SCHEMA %1$s TO %1$s"
                        .formatted(name, schemaName));
        execute("ALTER DEFAULT PRIVILEGES IN SCHEMA %1$s GRANT SELECT ON TABLES TO %1$s".formatted(name));
        appendRow(createTable("t", SCHEMA, BY_REGION, 2), 1, "secret", "north");
        execute("GRANT SELECT ON %1$s.unrestricted TO %1$s; REFRESH SCHEMA %1$s".formatted(name));
        execute(restriction.replace("%1$s", name));

        renameTable("t", "old");
        catalog.dropTable(TableIdentifier.of(schemaName, "unrestricted"));
        List<String> notices = execute("REFRESH SCHEMA " + name);
        assertThat(queryRows("SELECT has_table_privilege('%1$s', '%1$s.old', 'SELECT')".formatted(name)))
                .containsExactly("f");
        renameTable("old", "t");
        execute("REFRESH SCHEMA " + name + "; SET ROLE " + name);
        if (restriction.contains("POLICY")) {
            assertThat(queryRows("SELECT code FROM " + name + ".t")).isEmpty();
        } else {
            assertFails("SELECT code FROM " + name + ".t", "42501");
        }
        assertThat(notices.toString())
                .contains("only DROP TABLE", "no default privileges", "dropping table \"" + name + ".unrestricted");
    }

    @Test
    void tableThatWasSwappedOutGetsNoDefaultPrivileges() throws Exception {
        String name = schemaName + "_lake";
        appendRow(createTable("t", SCHEMA, BY_REGION, 2), 1, "secret", "north");
        execute("""
          CREATE ROLE %1$s; CREATE EXTERNAL SCHEMA %1$s FROM ICEBERG CATALOG rest NAMESPACE '%2$s';
          ALTER DEFAULT PRIVILEGES IN SCHEMA %1$s GRANT SELECT ON TABLES TO %1$s;
          GRANT SELECT ON %1$s.t TO %1$s; ALTER TABLE %1$s.t ENABLE ROW LEVEL SECURITY""".formatted(name, schemaName));
        for (String oldName : List.of("first", "second")) {
            renameTable("t", oldName);
            createTable("t", SCHEMA, BY_REGION, 2);
            execute("REFRESH TABLE " + name + ".t");
        }
        createTable("other", SCHEMA, BY_REGION, 2);
        execute("REFRESH SCHEMA " + name);
        assertThat(queryRows(
                        "SELECT n FROM unnest(ARRAY['first', 'second', 'other']) n WHERE has_table_privilege('%1$s', '%1$s.' || n, 'SELECT')"
                                .formatted(name)))
                .containsExactly("other");
    }

    private void renameTable(String name, String newName) {
        catalog.renameTable(TableIdentifier.of(schemaName, name), TableIdentifier.of(schemaName, newName));
    }

    private static boolean isVectorFile(Path path) {
        try (InputStream input = Files.newInputStream(path)) {
            return Arrays.equals(input.readNBytes(4), "NYDV".getBytes(StandardCharsets.US_ASCII));
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the entry of a file of one row, with the same bounds for the first columnCount fields. */
    private static DataFile describeFile(Path path, long sizeBytes, int columnCount, int minimum, int maximum) {
        Map<Integer, Long> counts = createMetric(columnCount, 1L);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(path.toString())
                .withFileSizeInBytes(sizeBytes)
                .withMetrics(new Metrics(
                        1L,
                        counts,
                        counts,
                        createMetric(columnCount, 0L),
                        null,
                        createMetric(columnCount, Conversions.toByteBuffer(Types.IntegerType.get(), minimum)),
                        createMetric(columnCount, Conversions.toByteBuffer(Types.IntegerType.get(), maximum))))
                .build();
    }

    private static <T> Map<Integer, T> createMetric(int columnCount, T value) {
        return IntStream.rangeClosed(1, columnCount).boxed().collect(Collectors.toMap(id -> id, _ -> value));
    }
}
