package io.nyala.testing.lake;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.PortReservation;
import io.nyala.external.export.LocalFileIo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.types.Types;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Adds Iceberg's REST catalog server, under the name rest, and a namespace per test. */
abstract class IcebergTestBase extends LakeTestBase {
    static final Schema SCHEMA = new Schema(
            optional(1, "id", Types.IntegerType.get()),
            optional(2, "code", Types.StringType.get()),
            optional(3, "region", Types.StringType.get()));
    static final PartitionSpec BY_REGION =
            PartitionSpec.builderFor(SCHEMA).identity("region").build();

    static JdbcCatalog catalog;
    static PortReservation ports;
    static Server server;

    @BeforeAll
    static void startServers() throws Exception {
        catalog = new JdbcCatalog();
        catalog.initialize(
                "backend",
                Map.of(
                        "uri",
                        "jdbc:sqlite:" + root.resolve("catalog.db"),
                        "jdbc.schema-version",
                        "V1",
                        "clients",
                        "1",
                        "warehouse",
                        root.resolve("lake").toString(),
                        "io-impl",
                        LocalFileIo.class.getName()));
        ServletContextHandler handler = new ServletContextHandler();
        handler.addServlet(new ServletHolder(new RESTCatalogServlet(new RESTCatalogAdapter(catalog))), "/*");
        ports = PortReservation.reservePorts(1);
        server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort()));
        server.setHandler(handler);
        server.start();
        startCluster(2, "catalog.rest.uri=http://127.0.0.1:" + ports.getBasePort(), Map.of());
    }

    @AfterAll
    static void stopServers() throws Exception {
        server.stop();
        ports.close();
        catalog.close();
    }

    void assertRefreshMatches(Table table, int expectedRowCount) throws Exception {
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly(Integer.toString(expectedRowCount));
        assertThat(queryRows("TABLE t").stream().sorted().toList())
                .isEqualTo(IcebergTables.readRows(table).stream().sorted().toList());
    }

    Table createTable(String name, Schema schema, PartitionSpec spec, int formatVersion) {
        return catalog.createTable(
                TableIdentifier.of(schemaName, name),
                schema,
                spec,
                Map.of("format-version", Integer.toString(formatVersion)));
    }

    static void addFile(Table table, Path file) throws IOException {
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withRecordCount(1)
                        .withPartitionPath("region=west")
                        .build())
                .commit();
    }

    String formatCreate(String name) {
        return "CREATE EXTERNAL TABLE %s STORED AS ICEBERG CATALOG rest NAMESPACE '%s' TABLE '%s'"
                .formatted(name, schemaName, name);
    }
}
