package io.nyala.testing.fault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class PartitionedWriteMemoryTest {
    /** The column chunks of 3 MB of all open files would exceed the heap. */
    @Test
    void idleFilesRetainNoColumnChunk(@TempDir Path root) throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(root, 1, 1, 400L << 20, Map.of("query-threads", "2"))) {
            cluster.executeSql(0, "CREATE TABLE events (id integer, note text, day integer) PARTITIONED BY (day)");

            cluster.executeSql(
                    0,
                    "INSERT INTO events SELECT i, repeat(md5(i::text), 32), i / 3000 FROM generate_series(0, 449999) AS i");

            assertThat(cluster.executeSql(0, "SELECT count(DISTINCT day), sum(length(note)) FROM events"))
                    .containsExactly(List.of("150", "460800000"));
        }
    }
}
