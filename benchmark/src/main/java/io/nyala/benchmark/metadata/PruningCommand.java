package io.nyala.benchmark.metadata;

import io.nyala.benchmark.planning.OfflinePlanner;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.type.DataType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plans queries over one table that has manifests but no data, in this JVM. */
@Command(name = "pruning", description = "The time to select the files of a large table by their bounds")
public final class PruningCommand implements Runnable {
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;
    private static final int FILES_PER_COMMIT = 100_000;
    private static final Duration DURATION_PER_QUERY = Duration.ofSeconds(1);
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM t WHERE day = '2020-06-01' AND gateway = 7 AND temperature > 0",
            "SELECT * FROM t WHERE id = 123456789",
            "SELECT * FROM t WHERE at::date = '2020-06-01'",
            "SELECT * FROM t WHERE sensor_id = 3777",
            "SELECT max(at) FROM t",
            "SELECT max(temperature) FROM t",
            "SELECT * FROM t ORDER BY at DESC LIMIT 10");

    @Option(names = "--files", split = ",", description = "The sizes of the table; default ${DEFAULT-VALUE}")
    List<Integer> fileCounts = List.of(100_000, 2_000_000);

    @Mixin
    private RunLength length = new RunLength();

    @Override
    public void run() {
        Figures figures = new Figures();
        for (int fileCount : fileCounts) {
            for (boolean isDayFirst : List.of(true, false)) {
                String prefix = "%,d files by %s: ".formatted(fileCount, isDayFirst ? "day" : "gateway");
                MetadataState state = createTable(fileCount, isDayFirst);
                long byteCount = state.indexBlobs().values().stream()
                        .mapToLong(Blob::getSizeBytes)
                        .sum();
                figures.addFigure(prefix + "manifest bytes per file", "%.1f".formatted((double) byteCount / fileCount));
                QUERIES.forEach(sql -> measureQuery(state, sql, prefix, figures));
            }
        }
    }

    private void measureQuery(MetadataSnapshot snapshot, String sql, String prefix, Figures figures) {
        List<Double> times = new ArrayList<>();
        int selectedCount = 0;
        for (long endNanos = System.nanoTime()
                        + length.scaleDuration(DURATION_PER_QUERY).toNanos();
                times.isEmpty() || System.nanoTime() < endNanos; ) {
            long startNanos = System.nanoTime();
            selectedCount = OfflinePlanner.planQuery(snapshot, sql, 250).scans().stream()
                    .mapToInt(scan -> scan.files().getFileCount())
                    .sum();
            times.add(Figures.getElapsedMillis(startNanos));
        }
        figures.addDistribution(prefix + sql + " reads " + selectedCount, times, "ms");
    }

    /** @param isDayFirst whether day or gateway leads the partition key, and so the order of each commit's manifests */
    private static MetadataState createTable(int fileCount, boolean isDayFirst) {
        List<Column> columns = Stream.concat(
                        Stream.of(
                                new Column(1, "day", DataType.DATE, false),
                                new Column(2, "gateway", DataType.INTEGER, false)),
                        SyntheticBounds.COLUMNS.stream())
                .toList();
        ColumnMapping mapping = ColumnMapping.of(SyntheticBounds.COLUMNS, List.of());
        MetadataState state = MetadataState.INITIAL
                .withUncommitted(MetadataState.createBootstrapChanges("admin", null))
                .withUncommitted(List.of(new Change.CreateTable(
                        TABLE_ID,
                        Schema.PUBLIC_ID,
                        "t",
                        Role.ADMINISTRATOR_ID,
                        columns,
                        isDayFirst ? List.of(1, 2) : List.of(2, 1))));
        RandomGenerator random = new SplittableRandom(1);
        for (int start = 0; start < fileCount; start += FILES_PER_COMMIT) {
            List<NewFile> files = IntStream.range(start, Math.min(fileCount, start + FILES_PER_COMMIT))
                    .mapToObj(index -> {
                        List<Object> keys = List.of(
                                SyntheticBounds.FIRST_DAY + index / SyntheticBounds.GATEWAY_COUNT,
                                (long) index % SyntheticBounds.GATEWAY_COUNT);
                        return new NewFile(
                                FileIds.createFileId(1, index),
                                random.nextLong(1 << 20),
                                SyntheticBounds.ROW_COUNT,
                                random.nextInt(),
                                List.of("worker-" + index % 250),
                                mapping,
                                isDayFirst ? keys : keys.reversed(),
                                SyntheticBounds.createBounds(index, random));
                    })
                    .toList();
            state = state.withUncommitted(List.of(new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY)));
        }
        return state;
    }
}
