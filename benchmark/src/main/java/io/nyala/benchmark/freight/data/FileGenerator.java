package io.nyala.benchmark.freight.data;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the generated files into the import directories of the workers on this machine, as three hard links each. */
public final class FileGenerator {
    private static final int REPLICA_COUNT = 3;
    private static final int MAX_STRIDE = 4;

    private final int workerCount;
    private final Map<Integer, Path> importDirectories;
    private final Path stagingDirectory;
    private final @Nullable Path copyDirectory;
    private final Map<Long, Path> pooledFiles = new ConcurrentHashMap<>();

    /**
     * @param importDirectories by worker index; files that none of these workers holds are skipped
     * @param stagingDirectory on the same file system as the other directories
     * @param copyDirectory receives every file too, for other engines to read
     */
    public FileGenerator(
            int workerCount,
            Map<Integer, Path> importDirectories,
            Path stagingDirectory,
            @Nullable Path copyDirectory) {
        this.workerCount = workerCount;
        this.importDirectories = importDirectories;
        this.stagingDirectory = stagingDirectory;
        this.copyDirectory = copyDirectory;
    }

    public void generateTables(List<TableSpec> tables) {
        tables.parallelStream()
                .forEach(table -> table.files().get().toList().parallelStream().forEach(file -> {
                    try {
                        generateFile(table, file);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }));
    }

    private void generateFile(TableSpec table, FileSpec file) throws IOException {
        String relativePath = table.name() + "/" + file.getRelativePath();
        List<Path> directories = new ArrayList<>(chooseWorkers(relativePath, workerCount)
                .mapToObj(importDirectories::get)
                .filter(Objects::nonNull)
                .toList());
        if (copyDirectory != null) {
            directories.add(copyDirectory);
        }
        if (directories.isEmpty()) {
            return;
        }
        Path content = file.isPooled()
                ? pooledFiles.computeIfAbsent(file.firstKey(), _ -> writeFile(table, file))
                : writeFile(table, file);
        for (Path directory : directories) {
            Path link = directory.resolve(relativePath);
            Files.createDirectories(Objects.requireNonNull(link.getParent()));
            Files.createLink(link, content);
        }
        if (!file.isPooled()) {
            Files.delete(content);
        }
    }

    /** Neighbouring workers are in different racks. A few strides keep the number of distinct replica sets small. */
    public static IntStream chooseWorkers(String relativePath, int workerCount) {
        SplittableRandom random = new SplittableRandom(relativePath.hashCode());
        int firstIndex = random.nextInt(workerCount);
        int stride = workerCount > REPLICA_COUNT * MAX_STRIDE ? 1 + random.nextInt(MAX_STRIDE) : 1;
        return IntStream.range(0, REPLICA_COUNT)
                .map(replica -> (firstIndex + replica * stride) % workerCount)
                .distinct();
    }

    private Path writeFile(TableSpec table, FileSpec file) {
        Path path = stagingDirectory.resolve(table.name() + "-" + file.firstKey() + ".parquet");
        List<ColumnSpec> columns = table.columns();
        try {
            Files.createDirectories(stagingDirectory);
            try (BatchFileWriter writer = new BatchFileWriter(
                    path,
                    columns.stream().map(ColumnSpec::name).toList(),
                    columns.stream().map(ColumnSpec::type).toList())) {
                for (int row = 0; row < file.rowCount(); row += Batch.TARGET_ROW_COUNT) {
                    writer.writeBatch(TableSpec.generateBatch(
                            columns, file.firstKey() + row, Math.min(Batch.TARGET_ROW_COUNT, file.rowCount() - row)));
                }
                writer.finishFile();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return path;
    }
}
