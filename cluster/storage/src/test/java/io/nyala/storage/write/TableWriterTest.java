package io.nyala.storage.write;

import static io.nyala.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.LocalFileStore;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that a TableWriter stores, read back through the verifying opener. */
class TableWriterTest {
    private static final Column VALUE = new Column(1, "value", DataType.BIGINT, false);
    private static final Column KEY = new Column(2, "key", DataType.BIGINT, false);
    private static final WriteLayout LAYOUT = new WriteLayout(List.of(VALUE, KEY), List.of(KEY), List.of(VALUE.id()));

    @TempDir
    Path root;

    private LocalFileStore store;

    @BeforeEach
    void createStore() throws IOException {
        store = new LocalFileStore(root, "worker");
    }

    @Test
    void writesEveryRowOnceIntoItsPartition() {
        TableWriter.Result result = writeRows(1_200_000, 3, new FileIdRange(1));
        for (long key = 0; key < 3; key++) {
            List<Object> partition = List.of(key);
            long remainder = key;
            assertThat(result.files().stream()
                            .filter(file -> file.partitionValues().equals(partition))
                            .mapToLong(this::sumValues)
                            .sum())
                    .isEqualTo(LongStream.range(0, 1_200_000)
                            .filter(row -> row % 3 == remainder)
                            .map(HashCommon::murmurHash3)
                            .sum());
        }
        ColumnStatistics statistics =
                result.statistics().sketchesByColumnId().get(VALUE.id()).toStatistics();
        assertThat(statistics.distinctCount()).isBetween(1_080_000L, 1_320_000L);
        assertThat(root.resolve("temporary")).isEmptyDirectory();
    }

    @Test
    void interleavedSmallPartitionsGetOneFileEach() {
        assertThat(writeRows(20_000, 200, new FileIdRange(1)).files()).hasSize(200);
        assertThatThrownBy(() -> writeRows(100, 1, new FileIdRange(2, 5, 5))).hasMessageContaining("more than 0 files");
    }

    @Test
    void chargesAndBoundsTheMetadataOfOpenFiles() {
        List<Column> columns = IntStream.range(0, 400)
                .mapToObj(index -> new Column(index + 1, "c" + index, DataType.BIGINT, false))
                .toList();
        WriteLayout layout = new WriteLayout(columns, columns.subList(0, 1), List.of());
        Vector[] vectors = new Vector[columns.size()];
        Arrays.fill(
                vectors,
                new LongVector(LongStream.range(0, 2000).map(row -> row % 20).toArray(), null, 2000));
        try (TableWriter writer = new TableWriter(store, layout, new FileIdRange(1), null)) {
            for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
                writer.appendBatch(new Batch(vectors, 2000));
                writer.getWritableFuture().join();
            }
            List<NewFile> files = writer.finishWrite().join().files();
            assertThat(files).hasSizeGreaterThan(20);
            assertThat(files.stream().mapToLong(NewFile::rowCount).sum()).isEqualTo(6000);
            assertThat(writer.getRetainedBytes()).isZero();
        }
    }

    @Test
    void noDamageToAFileOrItsChecksumsGivesOtherValues() throws IOException {
        Random random = new Random(1);
        for (int rowCount : new int[] {100, 20_000, 131_072}) {
            NewFile file =
                    writeRows(rowCount, 1, new FileIdRange(rowCount)).files().getFirst();
            long expectedSum = sumValues(file);
            Path path = store.getLocalPath(file.fileId());
            byte[] original = Files.readAllBytes(path);
            for (int round = 0; round < 40; round++) {
                byte[] damaged = Arrays.copyOf(original, original.length + (round < 3 ? round - 1 : 0));
                damaged[random.nextInt(8 * rowCount)] ^= 1;
                Files.write(path, damaged);
                store = round % 2 == 0 ? store : new LocalFileStore(root, "worker");
                assertThatThrownBy(() -> sumValues(file)).isInstanceOf(ReplicaFailureException.class);
                Files.write(path, original);
                assertThat(sumValues(file)).isEqualTo(expectedSum);
            }
            Files.write(path.resolveSibling(path.getFileName() + ".crc"), new byte[536]);
            store = new LocalFileStore(root, "worker");
            assertThat(sumValues(file)).isEqualTo(expectedSum);
        }
    }

    @Test
    void refusesADirectoryOfAnotherFormatVersion() throws IOException {
        Files.writeString(root.resolve("format-version"), "2\n");
        assertThatThrownBy(this::createStore)
                .hasMessageContaining("has format version 2, and this build reads version 1");
    }

    private TableWriter.Result writeRows(int rowCount, int partitionCount, FileIdRange fileIds) {
        try (TableWriter writer = new TableWriter(store, LAYOUT, fileIds, null)) {
            for (int start = 0; start < rowCount; start += 5000) {
                long[] rows = LongStream.range(start, Math.min(rowCount, start + 5000))
                        .toArray();
                Vector values = new LongVector(
                        Arrays.stream(rows).map(HashCommon::murmurHash3).toArray(), null, rows.length);
                Vector keys = new LongVector(
                        Arrays.stream(rows).map(row -> row % partitionCount).toArray(), null, rows.length);
                writer.appendBatch(new Batch(new Vector[] {values, keys}, rows.length));
                awaitResult(writer.getWritableFuture());
            }
            return awaitResult(writer.finishWrite());
        }
    }

    private long sumValues(NewFile file) {
        DataFile entry =
                new DataFile(file.fileId(), file.sizeBytes(), file.rowCount(), file.checksum(), 0, 0, List.of());
        try (OpenFile open = store.openLocalFile(entry)) {
            FileColumn.Supported column =
                    (FileColumn.Supported) open.footer().schema().findColumn(VALUE.name());
            BatchFileReader reader = new BatchFileReader(
                    open.input(), open.footer().rowGroups(), List.of(new ColumnReader(column, VALUE.type())));
            long sum = 0;
            for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                sum += Arrays.stream(((LongVector) batch.getColumn(0).toFlat()).values(), 0, batch.rowCount())
                        .sum();
            }
            return sum;
        }
    }
}
