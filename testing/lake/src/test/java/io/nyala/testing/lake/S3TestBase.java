package io.nyala.testing.lake;

import io.nyala.testing.harness.Prerequisite;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;

/** A cluster that reaches a real S3 server through a FaultProxy. */
abstract class S3TestBase extends LakeTestBase {
    static final String READ_BYTES = "nyala_external_read_bytes_total";

    static S3Server server;
    static FaultProxy proxy;

    static void startServers(int workerCount, String cacheSize) throws IOException {
        Prerequisite.require(S3Server.findExecutable().isPresent(), "bin/test installs minio");
        server = new S3Server(S3Server.findExecutable().orElseThrow(), root.resolve("minio"));
        proxy = new FaultProxy(server.getPort());
        startCluster(
                workerCount,
                S3Server.getSettings(proxy.getPort()).entrySet().stream()
                        .map(entry -> "s3." + entry + "\n")
                        .collect(Collectors.joining()),
                Map.of("external-cache-size", cacheSize));
    }

    @AfterAll
    static void stopServers() throws IOException {
        if (server != null) {
            server.close();
            proxy.close();
        }
    }

    @BeforeEach
    void disableQueryCache() throws SQLException {
        proxy.isDown = false;
        execute("SET query_cache = off");
    }

    /** Returns DuckDB's result of formatQuery. */
    List<String> createTable(String name, int fileCount, int rowsPerFile) throws Exception {
        List<String> paths = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            Path file = writeRows(index, rowsPerFile);
            server.putObject(getKey(name + "/" + index + ".parquet"), file);
            paths.add("'" + file + "'");
        }
        execute(formatCreate(name));
        return queryDuckDb(formatQuery("read_parquet(" + paths + ")"));
    }

    Path writeRows(int fileIndex, int rowCount) throws Exception {
        return writeParquet(
                directory.resolve(fileIndex + ".parquet"),
                "SELECT i AS id, md5(i || '-%d') AS code FROM range(%d) r(i)".formatted(fileIndex, rowCount),
                "COMPRESSION uncompressed",
                "ROW_GROUP_SIZE 10000");
    }

    String getKey(String path) {
        return "allowed/" + schemaName + "/" + path;
    }

    String formatCreate(String name) {
        return "CREATE EXTERNAL TABLE %s STORED AS PARQUET LOCATION 's3://lake/%s'".formatted(name, getKey(name));
    }

    static String formatQuery(String source) {
        return "SELECT count(*), sum(id), sum(ascii(md5(code))), max(code) FROM " + source;
    }
}
