package io.nyala.benchmark.disk;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Creates the table of ColdQuery. All its files have the same content. */
final class ShipmentFiles {
    static final int ROWS_PER_GROUP = BatchFileWriter.ROW_GROUP_ROW_COUNT;
    static final int ROWS_PER_PAGE = 16_384;
    static final int MEASURE_COUNT = 13;

    private ShipmentFiles() {}

    /** Writes rowGroupCount row groups of 16 MB, and returns samplePath. */
    static Path writeSample(Path samplePath, int rowGroupCount) throws IOException {
        List<String> names = new ArrayList<>(List.of("id", "tracking_number", "status"));
        List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT));
        for (int number = 1; number <= MEASURE_COUNT; number++) {
            names.add("m" + number);
            types.add(DataType.DOUBLE);
        }
        SplittableRandom random = new SplittableRandom(1);
        try (BatchFileWriter writer = new BatchFileWriter(samplePath, names, types)) {
            List<List<Object>> rows = new ArrayList<>();
            for (long id = 1; id <= (long) rowGroupCount * ROWS_PER_GROUP; id++) {
                rows.add(new ArrayList<>(List.of(id, "T" + random.nextLong(900_000_000_000L), id % 7)));
                random.doubles(MEASURE_COUNT).forEach(rows.getLast()::add);
                if (rows.size() == ROWS_PER_PAGE) {
                    writer.writeBatch(Batch.fromRows(types, rows));
                    rows.clear();
                }
            }
            writer.finishFile();
        }
        return samplePath;
    }

    /** Gives each worker of cluster fileCount copies of samplePath, or hard links if usesLinks. */
    static void importFiles(BenchmarkCluster cluster, Path samplePath, int fileCount, boolean usesLinks)
            throws IOException, InterruptedException, SQLException {
        List<BenchmarkCluster.Worker> workers = cluster.listWorkers();
        for (BenchmarkCluster.Worker worker : workers) {
            for (int index = 0; index < fileCount; index++) {
                Path path = Files.createDirectories(worker.importDirectory().resolve("shipments/file_index=" + index))
                        .resolve("data.parquet");
                if (usesLinks) {
                    Files.createLink(path, samplePath);
                } else {
                    Files.copy(samplePath, path);
                }
            }
        }
        try (Connection connection =
                        BenchmarkCluster.openConnection(workers.getFirst().sqlUrl());
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE shipments FROM FILES 'shipments' %s MOVE"
                    .formatted(usesLinks ? "(KEEP_HARD_LINKS)" : ""));
        }
    }
}
