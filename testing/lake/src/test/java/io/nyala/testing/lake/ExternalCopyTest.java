package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.external.store.S3Clients;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.CommandRun;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;

/** Exports and the external tables that read them, on one worker. */
class ExternalCopyTest extends S3TestBase {
    private static final int MAX_DOWNLOAD_COUNT = 64;
    private static final int MAX_HEDGE_COUNT = 16;

    @BeforeAll
    static void startServers() throws IOException {
        startServers(1, "1g");
    }

    @Test
    void charPartitionKeyIsExportedLikeOtherCharColumns() throws SQLException {
        execute("""
                CREATE TABLE shipments (id int, carrier char(4)) PARTITIONED BY (carrier);
                INSERT INTO shipments VALUES (1, 'UPS'), (2, 'FDEG');
                CREATE TABLE carriers AS SELECT carrier FROM shipments""");
        createExternalCopy("shipments", "parquet", "");
        createExternalCopy("carriers", "parquet", "");
        assertThat(queryRows("SELECT id FROM external_shipments JOIN external_carriers USING (carrier)"))
                .as("the join of the exports")
                .containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void icebergTableOmitsExcludedField() throws SQLException {
        execute("""
                CREATE TABLE drivers (contact struct(city text, phone text));
                INSERT INTO drivers VALUES (ROW('Oslo', '555'))""");
        createExternalCopy("drivers", "iceberg", "WITH (exclude_columns = 'contact.phone')");
        assertThat(queryRows("TABLE external_drivers"))
                .as("the struct without its excluded field")
                .containsExactly("{\"city\":\"Oslo\"}");
    }

    @Test
    void realAndByteaKeysAreExportedLikeOtherColumns() throws SQLException {
        execute("""
          CREATE TABLE t PARTITIONED BY (ratio, code) AS SELECT 1 AS id, 0.1::real AS ratio, 'a'::bytea AS code""");
        createExternalCopy("t", "parquet", "");
        assertThat(queryRows("SELECT count(*) FROM external_t JOIN t USING (ratio, code)"))
                .containsExactly("1");
    }

    @Test
    void icebergTableOmitsExcludedFieldsOfElementsAndMapValues() throws SQLException {
        execute("""
          CREATE TABLE t (stops struct(code int, driver struct(name text))[], tags map(text, struct(a int, b int)));
          INSERT INTO t VALUES ('[{"code": 1, "driver": {"name": "x"}}]', '{"k": {"a": 2, "b": 3}}')""");
        createExternalCopy("t", "iceberg", "WITH (exclude_columns = 'stops.driver,tags.value.a')");
        assertThat(queryRows("TABLE external_t")).containsExactly("[{\"code\":1}]|{\"k\":{\"b\":3}}");
    }

    @Test
    void icebergTableOmitsExcludedColumnAfterRename() throws SQLException {
        execute("CREATE TABLE drivers AS SELECT 1 AS id, '123' AS ssn");
        createExternalCopy("drivers", "iceberg", "WITH (exclude_columns = 'ssn')");
        execute("ALTER TABLE drivers RENAME ssn TO tax_id");
        exportTable("drivers", "iceberg");
        execute("REFRESH TABLE external_drivers");
        assertThat(queryRows("TABLE external_drivers"))
                .as("the row without its excluded column")
                .containsExactly("1");
    }

    @Test
    void exportedTextKeyIsNotInferredAsNull() throws SQLException {
        execute("""
                CREATE TABLE t (id int, depot text) PARTITIONED BY (depot);
                INSERT INTO t VALUES (1, 'NULL'), (2, '12'), (3, NULL)""");
        createExternalCopy("t", "parquet", "");
        assertThat(queryRows("SELECT id FROM external_t WHERE depot IS NULL"))
                .as("the rows whose key is NULL")
                .containsExactly("3");
    }

    @Test
    void silentStoreDoesNotBlockOtherLocations() throws Exception {
        Path file = writeRows(0, 20_000);
        for (int index = 0; index < 4 * MAX_DOWNLOAD_COUNT; index++) {
            server.putObject(getKey("remote/shard=" + index + "/0.parquet"), file);
        }
        execute(formatCreate("remote"));
        execute("CREATE EXTERNAL TABLE mounted STORED AS PARQUET LOCATION 'file://" + writeRows(1, 400_000) + "'");
        int faultCount = 100 * MAX_DOWNLOAD_COUNT;
        proxy.faults.addAll(Collections.nCopies(faultCount, FaultProxy.Fault.STALL));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int remainder = 0; remainder < 16; remainder++) {
                    String sql = formatQuery(schemaName + ".remote WHERE shard % 16 = " + remainder);
                    var _ = executor.submit(() -> cluster.executeSql(0, sql));
                }
                // The stalled requests include hedges, which hold no permit of their own.
                Await.waitUntil(
                        "the downloads to stall",
                        () -> faultCount - proxy.faults.size() >= MAX_DOWNLOAD_COUNT + MAX_HEDGE_COUNT);
                execute("SET statement_timeout = '4s'");
                assertThat(catchThrowable(() -> queryRows(formatQuery("mounted"))))
                        .as("the query of the local table")
                        .isNull();
            } finally {
                proxy.faults.clear();
            }
        }
    }

    /** An unread response holds its connection, as a request to a silent store does. */
    @Test
    void heldConnectionsOfFiveBucketsLeaveOneForAnotherRequest() throws Exception {
        String key = getKey("held.parquet");
        server.putObject(key, writeRows(0, 1));
        S3Client client = S3Clients.createClient(S3Server.getSettings(server.getPort()));
        List<InputStream> responses = new ArrayList<>();
        try {
            for (int index = 0; index < 5 * MAX_DOWNLOAD_COUNT; index++) {
                responses.add(client.getObject(request -> request.bucket("lake").key(key)));
            }
            assertThat(client.getObjectAsBytes(request -> request.bucket("lake").key(key))
                            .asByteArray())
                    .startsWith("PAR1".getBytes(StandardCharsets.US_ASCII));
        } finally {
            for (InputStream response : responses) {
                response.close();
            }
        }
    }

    /** Creates the table external_tableName, which reads an export of tableName. */
    private void createExternalCopy(String tableName, String format, String optionsClause) throws SQLException {
        exportTable(tableName, format);
        execute("CREATE EXTERNAL TABLE external_%s STORED AS %s LOCATION 'file://%s' %s"
                .formatted(tableName, format, directory.resolve(tableName), optionsClause));
    }

    private void exportTable(String tableName, String format) {
        CommandRun.executeCommand(
                        "export",
                        "--url",
                        cluster.getSqlUrl(0),
                        "--table",
                        schemaName + "." + tableName,
                        "--format",
                        format,
                        directory.resolve(tableName))
                .checkSuccess();
    }
}
