package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads the files on disk, since no query shows the order of their rows. */
@Timeout(240)
class SortedTableTest {
    private static final String SUMS =
            "SELECT count(*), count(customer), sum(customer * id % 1000), sum(length(note)), sum(day) FROM ";

    @Test
    void writesAndCompactionKeepEveryFileSorted(@TempDir Path root) throws Exception {
        try (StorageCluster cluster =
                StorageCluster.start(root, 2, Map.of("compaction-delay", "1s", "spill-threshold", "4m"))) {
            cluster.query(
                    "CREATE VIEW source AS SELECT i::bigint AS id, nullif(i::bigint * 7919 % 100003, 5) AS customer, i % 7 || '' AS note,"
                            + " CASE WHEN i % 100 = 0 THEN i % 3 ELSE 9 END AS day FROM generate_series(1, 1200000) AS i");
            List<String> expectedSums = cluster.query(SUMS + "source");
            cluster.query(
                    "SET instances_per_node = 4; CREATE TABLE t PARTITIONED BY (day) SORT BY (customer, id) AS SELECT * FROM source");
            assertThat(cluster.query(SUMS + "t")).isEqualTo(expectedSums);
            assertThat(readFiles(cluster, "customer")).hasSizeBetween(5, 10).allMatch(SortedTableTest::isSorted);

            cluster.query("ALTER TABLE t SORT BY (id)");
            waitUntil(
                    "compaction has sorted the files by id",
                    () -> readFiles(cluster, "id").stream().allMatch(SortedTableTest::isSorted));
            assertThat(cluster.query(SUMS + "t")).isEqualTo(expectedSums);

            cluster.query("TRUNCATE t; ALTER TABLE t SORT BY (note, customer); ALTER TABLE t DROP COLUMN note");
            assertThat(cluster.query("SHOW CREATE TABLE t").getFirst()).endsWith("SORT BY (customer)");
            cluster.query("BEGIN;"
                    + "INSERT INTO t SELECT i, nullif(3 - i, 2), NULL FROM generate_series(1, 3) AS i;".repeat(4)
                    + "COMMIT");
            waitUntil(
                    "the small files are merged",
                    () -> cluster.query("SELECT count(*) FROM " + StorageCluster.USER_FILES)
                            .equals(List.of("1")));
            assertThat(readFiles(cluster, "customer")).hasSize(1).allMatch(SortedTableTest::isSorted);
            assertThat(cluster.query("SELECT count(*), count(day), sum(customer) FROM t"))
                    .containsExactly("12|0|4");

            for (Map.Entry<String, String> refusal : Map.of(
                            "day", "42P16", "id, id", "42701", "absent", "42703", "id DESC", "0A000")
                    .entrySet()) {
                assertThatThrownBy(() -> cluster.query("ALTER TABLE t SORT BY (" + refusal.getKey() + ")"))
                        .hasFieldOrPropertyWithValue("SQLState", refusal.getValue());
            }
            cluster.query("ALTER TABLE t SORT BY ()");
            assertThat(cluster.query("SHOW CREATE TABLE t").getFirst()).doesNotContain("SORT BY");
        }
    }

    @Test
    void sortingExistingFilesSendsAboutTwiceTheMetadataOfTheirLoad(@TempDir Path root) throws Exception {
        checkMetadataOfSorting(root, 2.2);
    }

    @Test
    @KnownBug(id = "runtime-717", failure = "the metadata bytes after the ALTER")
    void sortingExistingFilesSendsLessMetadataThanTheirLoad(@TempDir Path root) throws Exception {
        checkMetadataOfSorting(root, 1);
    }

    private static void checkMetadataOfSorting(Path root, double maxLoadMultiple) throws Exception {
        try (StorageCluster cluster =
                StorageCluster.start(root, 1, LocalCluster.withoutSystemLogs(Map.of("compaction-delay", "1s")))) {
            String series = "nyala_topic_received_bytes_total{topic=\"metadata\"}";
            cluster.query("CREATE TABLE events (id bigint, amount numeric(10,2), day integer) PARTITIONED BY (day)");
            double initialBytes = cluster.nodes().readMetric("worker-1", series);
            cluster.query("INSERT INTO events SELECT -i, i, i / 3 FROM generate_series(0, 2999) AS i");
            double loadBytes = cluster.nodes().readMetric("worker-1", series) - initialBytes;

            cluster.query("ALTER TABLE events SORT BY (id)");
            waitUntil(
                    "all files are sorted",
                    () -> cluster.nodes().readMetric("worker-1", "nyala_merged_files_total") >= 1000);

            assertThat(cluster.nodes().readMetric("worker-1", series) - initialBytes - loadBytes)
                    .as("the metadata bytes after the ALTER")
                    .isLessThan(maxLoadMultiple * loadBytes);
            assertThat(readFiles(cluster, "id")).hasSize(1000).allMatch(SortedTableTest::isSorted);
            assertThat(cluster.query("SELECT count(*) FROM events WHERE day = -id / 3 AND amount = -id"))
                    .containsExactly("3000");
        }
    }

    @Test
    void partitionLargerThanTheSpillLimitIsSortedInSeveralMerges(@TempDir Path root) throws Exception {
        Map<String, String> settings = Map.of("compaction-delay", "1s", "spill-threshold", "2m", "spill-limit", "12m");
        try (StorageCluster cluster = StorageCluster.start(root, 1, LocalCluster.withoutSystemLogs(settings))) {
            // The control: a quarter of the rows fits into spill-limit.
            assertFilesAreRewritten(cluster, "small_table", 2);
            cluster.query("DROP TABLE small_table");
            assertFilesAreRewritten(cluster, "large_table", 8);
        }
    }

    /** Loads insertCount times 50,000 rows, sets SORT BY, and waits until compaction has replaced insertCount files. */
    private static void assertFilesAreRewritten(StorageCluster cluster, String tableName, int insertCount)
            throws Exception {
        cluster.query("CREATE TABLE " + tableName + " (id integer, hash text)");
        double initialCount = cluster.nodes().readMetric("worker-1", "nyala_merged_files_total");
        String insertSql = "INSERT INTO " + tableName + " SELECT i, md5(i::text) FROM generate_series(1, 50000) AS i;";
        cluster.query(
                "BEGIN;" + insertSql.repeat(insertCount) + "ALTER TABLE " + tableName + " SORT BY (hash); COMMIT");
        waitUntil(
                "the files of " + tableName + " are rewritten",
                () -> cluster.nodes().readMetric("worker-1", "nyala_merged_files_total") >= initialCount + insertCount);
    }

    /** Returns the values of a bigint column in each file, with Long.MAX_VALUE for NULL. */
    private static List<LongList> readFiles(StorageCluster cluster, String columnName) throws Exception {
        List<LongList> files = new ArrayList<>();
        for (Path path : cluster.listAssignedFiles(cluster.getName(0))) {
            try (ChannelInput input = new ChannelInput(path)) {
                ParquetFooter footer = FooterParser.readFooter(input);
                ColumnReader column = new ColumnReader(
                        (FileColumn.Supported) footer.schema().findColumn(columnName), DataType.BIGINT);
                BatchFileReader reader = new BatchFileReader(input, footer.rowGroups(), List.of(column));
                LongList values = new LongArrayList();
                for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                    for (int row = 0; row < batch.rowCount(); row++) {
                        values.add(
                                batch.getColumn(0).getValue(DataType.BIGINT, row) instanceof Long value
                                        ? value.longValue()
                                        : Long.MAX_VALUE);
                    }
                }
                files.add(values);
            }
        }
        return files;
    }

    private static boolean isSorted(LongList values) {
        return IntStream.range(1, values.size()).allMatch(index -> values.getLong(index - 1) <= values.getLong(index));
    }
}
