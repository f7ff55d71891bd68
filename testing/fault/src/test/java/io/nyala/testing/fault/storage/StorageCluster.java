package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.harness.Replicas;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A cluster with short maintenance delays, and views of its files on disk and in the metadata. */
record StorageCluster(LocalCluster nodes) implements AutoCloseable {
    static final String SUM_QUERY = "SELECT count(*), sum(id), sum(length(note)) FROM shipments";

    /** For counts, to which the system logs would add a file now and then. */
    static final String USER_FILES =
            "(SELECT * FROM system.files WHERE schema_name IS DISTINCT FROM 'pg_log') AS files";

    static StorageCluster start(Path root, int workerCount, Map<String, String> settings) {
        Map<String, String> allSettings = new HashMap<>(Map.of("deletion-grace-period", "2s"));
        allSettings.putAll(settings);
        return new StorageCluster(LocalCluster.start(root, workerCount, 1, 512L << 20, allSettings));
    }

    /** Creates 12 files of about 300 KB each. Returns the result of SUM_QUERY. */
    List<String> createShipments() throws SQLException {
        query("ALTER ROLE admin SET query_cache = off"); // Every query must read the files.
        query("CREATE TABLE shipments (id bigint, note text, depot integer) PARTITIONED BY (depot)");
        query("INSERT INTO shipments SELECT i, md5(i::text), i % 12 FROM generate_series(1, 96000) AS i");
        return List.of("96000|4608048000|3072000");
    }

    List<String> query(String sql) throws SQLException {
        return query(0, sql);
    }

    List<String> query(int workerIndex, String sql) throws SQLException {
        return nodes.executeSql(workerIndex, sql).stream()
                .map(row -> String.join("|", row))
                .toList();
    }

    String getName(int workerIndex) {
        return nodes.getWorkerNames().get(workerIndex);
    }

    /** Writes a file with one row into the directory "tree" of a worker's import directory. */
    Path writeSource(int workerIndex, long id) throws IOException {
        Path path = Files.createDirectories(
                        nodes.getImportDirectory(getName(workerIndex)).resolve("tree"))
                .resolve(id + ".parquet");
        List<DataType> types = List.of(DataType.BIGINT);
        try (BatchFileWriter writer = new BatchFileWriter(path, List.of("id"), types)) {
            writer.writeBatch(Batch.fromRows(types, List.of(List.<Object>of(id))));
            writer.finishFile();
        }
        return path;
    }

    Path getFileDirectory(String workerName) {
        return nodes.getDataDirectory(workerName).resolve("files").resolve("files");
    }

    Set<Path> listStoredFiles(String workerName) throws IOException {
        return Set.copyOf(Replicas.listUserFiles(getFileDirectory(workerName)));
    }

    /** Returns the paths of the replicas that the metadata assigns to the worker, without those of the system logs. */
    Set<Path> listAssignedFiles(String workerName) throws SQLException {
        return listReplicaPaths(workerName, USER_FILES + " WHERE '" + workerName + "' = ANY (replicas)");
    }

    /** Returns the path on the worker of each file in source, a FROM clause over system.files. */
    Set<Path> listReplicaPaths(String workerName, String source) throws SQLException {
        return query("SELECT file_id FROM " + source).stream()
                .map(id -> getFileDirectory(workerName).resolve(ReplicaDirectory.getFileName(Long.parseLong(id))))
                .collect(Collectors.toSet());
    }

    void waitUntilDiskMatchesMetadata(String workerName) {
        waitUntil(
                "the disk of " + workerName + " holds exactly its replicas",
                () -> listStoredFiles(workerName).equals(listAssignedFiles(workerName)));
    }

    void waitUntilEveryFileHasLiveReplicas(int replicaCount) {
        waitUntil(
                "every file has " + replicaCount + " replicas, all of them live",
                () -> query("SELECT DISTINCT replica_count, live_replica_count FROM system.files")
                        .equals(List.of(replicaCount + "|" + replicaCount)));
    }

    @Override
    public void close() {
        nodes.close();
    }
}
