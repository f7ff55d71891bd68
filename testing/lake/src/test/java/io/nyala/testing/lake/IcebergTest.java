package io.nyala.testing.lake;

import static io.nyala.testing.lake.IcebergTables.appendRow;
import static io.nyala.testing.lake.IcebergTables.createRecord;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that Iceberg's own library has written, by their metadata files and through its REST catalog server. */
class IcebergTest extends IcebergTestBase {
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void appliesEveryKindOfDelete(int formatVersion) throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, formatVersion);
        List<DataFile> files = new ArrayList<>();
        for (String region : List.of("north", "south")) {
            files.add(IcebergTables.appendRows(
                    table,
                    IntStream.range(0, 5000)
                            .mapToObj(id ->
                                    createRecord(SCHEMA.asStruct(), id, id % 10 == 0 ? null : "c" + id % 10, region))
                            .toList()));
        }
        execute(formatCreate("t"));
        IcebergTables.deletePositions(table, files.getFirst(), 1, 2, 4999);
        IcebergTables.deletePositions(table, appendRow(table, 1, "only", "east"), 0);
        assertRefreshMatches(table, 9997);

        IcebergTables.deleteEqualRows(table, files.getFirst().partition(), "code", "c1", null);
        IcebergTables.deleteEqualRows(table, files.getLast().partition(), "id", 4999, 7);
        appendRow(table, 7, "c1", "north");
        assertRefreshMatches(table, 8997);
        assertThat(queryRows("SELECT max(id) FROM t")).containsExactly("4998");

        table.updateSchema()
                .deleteColumn("code")
                .updateColumn("id", Types.LongType.get())
                .commit();
        IcebergTables.deleteEqualRows(table, files.getFirst().partition(), "id", 3L);
        execute("REFRESH TABLE t; CREATE TABLE migrated AS TABLE t");
        assertThat(queryRows("SELECT count(*), count(*) FILTER (WHERE id = 3) FROM migrated"))
                .containsExactly("8996|1");

        table.manageSnapshots().rollbackTo(table.history().get(1).snapshotId()).commit();
        assertRefreshMatches(table, 10_000);
    }

    @Test
    void followsSchemaAndPartitionEvolutionByFieldId() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 3);
        DataFile firstFile = appendRow(table, 1, "a", "north");
        execute(formatCreate("t"));
        Files.setLastModifiedTime(Path.of(firstFile.location()), FileTime.fromMillis(0));
        String fileIds = "SELECT file_id FROM system.files WHERE schema_name = '" + schemaName + "'";
        List<String> formerIds = queryRows(fileIds);
        execute("REFRESH TABLE t FULL");
        assertThat(queryRows(fileIds)).hasSize(1).isNotEqualTo(formerIds);
        table.updateSpec()
                .removeField("region")
                .addField(Expressions.truncate("id", 10))
                .commit();
        appendRow(table, 12, "b", "south");
        table.updateSchema()
                .renameColumn("code", "old_code")
                .updateColumn("id", Types.LongType.get())
                .commit();
        table.updateSchema()
                .addColumn("code", Types.StringType.get())
                .addColumn("depot", Types.IntegerType.get(), Literal.of(9))
                .commit();
        appendRow(table, 5_000_000_000L, "c", "north", "new", 1);
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT id, old_code, region, code, depot FROM t ORDER BY id"))
                .containsExactly("1|a|north|null|9", "12|b|south|null|9", "5000000000|c|north|new|1");
        assertThat(queryRows("SELECT id FROM t WHERE depot = 9 AND region = 'north'"))
                .containsExactly("1");

        table.updateSchema().deleteColumn("code").commit();
        table.updateSchema().addColumn("code", Types.StringType.get()).commit();
        assertRefreshMatches(table, 3);
        table.newDelete().deleteFile(firstFile).commit();
        assertRefreshMatches(table, 2);
        assertThat(queryRows("EXPLAIN SELECT * FROM t WHERE region = 'south'").toString())
                .contains("files: 1 of 2");
    }

    @Test
    void readsEveryTypeAndRenamedNestedFields() throws Exception {
        List<Types.NestedField> columns = new ArrayList<>();
        for (String type :
                "boolean long float double decimal(30,2) date time timestamp timestamptz uuid binary fixed[1]"
                        .split(" ", -1)) {
            columns.add(optional(columns.size() + 1, "c" + columns.size(), Types.fromPrimitiveString(type)));
        }
        Types.StructType stop = Types.StructType.of(
                optional(31, "a", Types.IntegerType.get()), optional(32, "b", Types.IntegerType.get()));
        columns.add(optional(20, "stops", Types.ListType.ofOptional(30, stop)));
        columns.add(optional(
                21, "tags", Types.MapType.ofOptional(40, 41, Types.StringType.get(), Types.IntegerType.get())));
        Table table = createTable("t", new Schema(columns), PartitionSpec.unpartitioned(), 2);
        appendRow(
                table,
                true,
                -1L,
                0.5f,
                Double.NaN,
                new BigDecimal("-12.34"),
                LocalDate.of(1500, 1, 2),
                LocalTime.of(3, 4),
                LocalDateTime.of(2026, 1, 2, 3, 4),
                OffsetDateTime.parse("2026-01-02T03:04:00+01:00"),
                new UUID(-1, 1),
                ByteBuffer.wrap(new byte[] {0}),
                new byte[] {1},
                List.of(createRecord(stop, 1, 2)),
                Map.of("k", 3));
        execute("SET TimeZone = 'UTC'; " + formatCreate("t"));
        assertThat(
                        queryRows(
                                "SELECT c0, c1, c2, c3, c4, c5::text, c6, c7, c8::text, c9, c10, c11, (stops[1]).a, tags['k'] FROM t WHERE c3 > 1 AND c4 = -12.34 AND c5 = '1500-01-02' AND c8 = '2026-01-02 02:04'"))
                .containsExactly(
                        "t|-1|0.5|NaN|-12.34|1500-01-02|03:04:00|2026-01-02 03:04:00|2026-01-02 02:04:00+00|ffffffff-ffff-ffff-0000-000000000001|\\x00|\\x01|1|3");

        table.updateSchema().deleteColumn("stops.a").commit();
        table.updateSchema().renameColumn("stops.b", "a").commit();
        table.updateSchema().addColumn("stops", "b", Types.IntegerType.get()).commit();
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT (stops[1]).a, (stops[1]).b FROM t")).containsExactly("2|null");
        table.updateSchema().renameColumn("stops.a", "z").commit();
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT (stops[1]).z FROM t")).containsExactly("2");
    }

    @Test
    void migratedHiveFilesUseTheNameMappingAndPartitionValues() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 1);
        addFile(table, writeParquet(directory.resolve("hive/a.parquet"), "SELECT 'a' AS code, 1 AS id"));
        assertThatThrownBy(() -> execute(formatCreate("t") + "; TABLE t")).hasMessageContaining("no name mapping");
        table.updateProperties()
                .set("schema.name-mapping.default", NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit();
        table.updateSchema().renameColumn("code", "label").commit();
        execute(formatCreate("t"));
        assertThat(queryRows("SELECT id, label, region FROM t WHERE region = 'west'"))
                .containsExactly("1|a|west");
        addFile(table, writeParquet(directory.resolve("hive/b.parquet"), "SELECT id::int AS id FROM range(2) r(id)"));
        assertFails("REFRESH TABLE t; TABLE t", "22000").hasMessageContaining("b.parquet\" has 2 rows");
    }

    @Test
    void addedColumnOfMigratedFilesFollowsTheNameMapping() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 2);
        addFile(table, writeParquet(directory.resolve("hive/a.parquet"), "SELECT 1 AS id, 'x' AS note"));
        String mapping = NameMappingParser.toJson(MappingUtil.create(table.schema()));
        table.updateProperties().set("schema.name-mapping.default", mapping).commit();
        execute(formatCreate("t"));
        table.updateSchema().addColumn("note", Types.StringType.get()).commit();
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT id, note FROM t")).containsExactly("1|x");

        table.updateProperties().set("schema.name-mapping.default", mapping).commit();
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT id, note FROM t")).containsExactly("1|null");
    }

    @Test
    void dumpedDefinitionKeepsTheOrderOfItsColumns() throws Exception {
        appendRow(createTable("t", SCHEMA, BY_REGION, 2), 1, "a", "north");
        execute(
                "CREATE TABLE t (code text, id int, gone int) PARTITION BY EXTERNAL INFERRED (STORED AS ICEBERG CATALOG rest NAMESPACE '%s' TABLE 't')"
                        .formatted(schemaName));
        assertThat(queryRows("TABLE t")).containsExactly("a|1|north");
    }

    @Test
    void metadataFileIsOneVersionAndAHintIsFollowed() throws Exception {
        Table table = createTable("t", SCHEMA, BY_REGION, 2);
        String create = "CREATE EXTERNAL TABLE %s STORED AS ICEBERG LOCATION 'file://%s'";
        assertFails(create.formatted("hinted", table.location()), "58P01").hasMessageContaining("version-hint.text");
        Path first = Path.of(TableUtil.metadataFileLocation(table));
        Files.copy(first, first.resolveSibling("v1.metadata.json"));
        Files.writeString(first.resolveSibling("version-hint.text"), "1");
        execute(create.formatted("hinted", table.location()) + "; " + create.formatted("t", first));

        appendRow(table, 1, "a", "north");
        Files.copy(Path.of(TableUtil.metadataFileLocation(table)), first.resolveSibling("v2.metadata.json"));
        assertThat(execute("REFRESH TABLE t; REFRESH TABLE hinted"))
                .singleElement()
                .asString()
                .contains("SET LOCATION");
        assertThat(queryRows("TABLE t")).isEmpty();
        execute("ALTER EXTERNAL TABLE t SET LOCATION 'file://" + TableUtil.metadataFileLocation(table) + "'");
        assertThat(queryRows("TABLE t UNION ALL TABLE hinted")).containsExactly("1|a|north", "1|a|north");
    }

    @Test
    void schemaMirrorsANamespaceAndIsReadWithoutTheCatalog() throws Exception {
        appendRow(createTable("first", SCHEMA, BY_REGION, 2), 1, "a", "north");
        createTable(
                "variants", new Schema(optional(1, "v", Types.VariantType.get())), PartitionSpec.unpartitioned(), 3);
        addFile(createTable("orc", SCHEMA, BY_REGION, 2), Files.writeString(directory.resolve("a.orc"), "ORC"));
        addFile(
                createTable("outside", SCHEMA, BY_REGION, 2),
                writeParquet(root.resolve("private/a.parquet"), "SELECT 1 AS id"));
        assertThat(execute("CREATE EXTERNAL SCHEMA lake FROM ICEBERG CATALOG rest NAMESPACE '" + schemaName + "'"))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("\"orc\"", "format ORC"),
                        warning -> assertThat(warning).contains("\"outside\"", "not in external-locations"),
                        warning -> assertThat(warning).contains("\"variants\"", "type variant"));
        server.stop();
        try {
            assertFails("REFRESH TABLE lake.first", "58000")
                    .hasMessageContaining("catalog \"rest\"")
                    .hasMessageNotContaining("127.0.0.1");
            assertThat(queryRows("TABLE lake.first")).containsExactly("1|a|north");
        } finally {
            server.start();
        }
        catalog.renameTable(TableIdentifier.of(schemaName, "first"), TableIdentifier.of(schemaName, "Second"));
        execute("REFRESH SCHEMA lake");
        assertThat(queryRows("SELECT table_name FROM information_schema.tables WHERE table_schema = 'lake'"))
                .containsExactly("second");
        execute("DROP SCHEMA lake CASCADE");

        execute("CREATE EXTERNAL SCHEMA lake FROM ICEBERG CATALOG rest NAMESPACE '" + schemaName
                + "' WITH (refresh_interval = '1 s')");
        appendRow(createTable("third", SCHEMA, BY_REGION, 2), 3, "c", "north");
        Await.waitUntil(
                "the new table",
                () -> queryRows("SELECT to_regclass('lake.third') IS NOT NULL").contains("t")
                        && !queryRows("TABLE lake.third").isEmpty());
        execute("DROP SCHEMA lake CASCADE");
        assertFails("CREATE EXTERNAL SCHEMA lake FROM ICEBERG CATALOG other NAMESPACE 'a'", "F0000")
                .hasMessageContaining("catalog.other.uri");
    }
}
