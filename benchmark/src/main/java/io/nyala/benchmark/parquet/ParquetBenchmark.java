package io.nyala.benchmark.parquet;

import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.PageCompression;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.FileOpener;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/**
 * Reads and writes one column on one core in Nyala and in DuckDB, in nanoseconds per row. A read covers the system
 * calls, decompression, decoding and a sum, and in Nyala also the block checksums.
 */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(ParquetBenchmark.ROW_COUNT)
@Warmup(iterations = 2, time = 300, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 3, time = 200, timeUnit = TimeUnit.MILLISECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xms600m", "-Xmx600m", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED"})
@State(Scope.Thread)
public class ParquetBenchmark {
    static final int ROW_COUNT = 1 << 20;

    @Param
    public ColumnCase column = ColumnCase.SORTED_BIGINT;

    private final FileOpener opener = new FileOpener();
    private final List<Batch> batches = new ArrayList<>();
    private final List<FileIdentity> identities = new ArrayList<>();
    private final List<Path> paths = new ArrayList<>();
    private DataType type = DataType.BIGINT;
    private @Nullable Connection duckDb;

    /** File 0 is written by DuckDB with its defaults, and file 1 by Nyala. File 2 is the target of timed writes. */
    @Setup
    public void writeFiles() throws IOException, SQLException {
        for (int index = 0; index < 3; index++) {
            paths.add(Files.createTempFile("nyala-benchmark", ".parquet"));
        }
        duckDb = DriverManager.getConnection("jdbc:duckdb:");
        executeSql("SET threads = 1; SET enable_external_file_cache = false; SET parquet_metadata_cache = true");
        executeSql(
                "CREATE TABLE t AS SELECT %s AS v FROM range(%d) AS rows (i)".formatted(column.expression, ROW_COUNT));
        executeSql("COPY t TO '" + paths.get(0) + "'");
        identifyFile(0);
        readFile(0, vector -> batches.add(new Batch(new Vector[] {vector}, vector.size())));
        writeFile(1);
        identifyFile(1);
    }

    @TearDown
    public void deleteFiles() throws IOException, SQLException {
        requireNonNull(duckDb).close();
        for (Path path : paths) {
            ChecksumFiles.deleteDataFile(path);
        }
    }

    @Benchmark
    public void readDuckDbFileInNyala(Blackhole blackhole) {
        readFile(0, vector -> blackhole.consume(sumValues(vector)));
    }

    @Benchmark
    public void readDuckDbFileInDuckDb() throws SQLException {
        executeSql("SELECT " + column.aggregate + " FROM '" + paths.get(0) + "'");
    }

    @Benchmark
    public void readNyalaFileInNyala(Blackhole blackhole) {
        readFile(1, vector -> blackhole.consume(sumValues(vector)));
    }

    @Benchmark
    public void readNyalaFileInDuckDb() throws SQLException {
        executeSql("SELECT " + column.aggregate + " FROM '" + paths.get(1) + "'");
    }

    @Benchmark
    public void writeInNyala() throws IOException {
        writeFile(2);
    }

    @Benchmark
    public void writeInDuckDb() throws SQLException {
        executeSql("COPY t TO '" + paths.get(2) + "'");
    }

    private void identifyFile(int index) throws IOException {
        BlockChecksums checksums = ChecksumFiles.computeChecksums(paths.get(index));
        identities.add(new FileIdentity(index, checksums.sizeBytes(), checksums.fileChecksum()));
    }

    private void readFile(int index, Consumer<FlatVector> consumer) {
        try (OpenFile file = opener.openFile(paths.get(index), identities.get(index), NyalaException::from)) {
            FileColumn.Supported source =
                    (FileColumn.Supported) file.footer().schema().columns().getFirst();
            type = source.getType();
            ColumnReader reader = new ColumnReader(source, type);
            for (RowGroup rowGroup : file.footer().rowGroups()) {
                reader.openRowGroup(file.input(), rowGroup, false);
                for (int row = 0; row < rowGroup.rowCount(); row += Batch.TARGET_ROW_COUNT) {
                    int rowCount = Math.min(Batch.TARGET_ROW_COUNT, rowGroup.rowCount() - row);
                    consumer.accept(reader.readRows(row, RowRanges.getSequence(rowCount), rowCount)
                            .toFlat());
                }
            }
        }
    }

    private void writeFile(int index) throws IOException {
        try (BatchFileWriter writer =
                new BatchFileWriter(paths.get(index), List.of("v"), List.of(type), PageCompression.LZ4)) {
            for (Batch batch : batches) {
                writer.writeBatch(batch);
            }
            writer.finishFile();
        }
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = requireNonNull(duckDb).createStatement()) {
            statement.execute(sql);
        }
    }

    private static double sumValues(FlatVector vector) {
        boolean[] nulls = vector.nulls();
        long integerSum = 0;
        double floatSum = 0;
        for (int row = 0; row < vector.size(); row++) {
            if (vector instanceof LongVector longs) {
                integerSum += nulls != null && nulls[row] ? 0 : longs.values()[row];
            } else if (vector instanceof DoubleVector doubles) {
                floatSum += doubles.values()[row];
            } else {
                integerSum += ((BytesVector) vector).lengths()[row];
            }
        }
        return (double) integerSum + floatSum;
    }
}
