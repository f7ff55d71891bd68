package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A row that COPY TO writes can be longer than each of its values, and than the spool of COPY FROM. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongRowDumpTest {
    private static final String SELECT_DIGESTS = "SELECT id, md5(body), md5(scan), md5(cover) FROM %s ORDER BY id";

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 1, 1, 4L << 30, Map.of("query-threads", "2"));
        cluster.executeSql(0, "CREATE TABLE manuals (id integer, body text, scan bytea, cover text)");
        cluster.executeSql(
                0,
                "INSERT INTO manuals (id, body) SELECT id, repeat(md5(id::text), 99) FROM generate_series(1, 3000) id");
        cluster.executeSql(0, """
                INSERT INTO manuals VALUES
                    (0, repeat('abc', 10000000), convert_to(repeat('de', 10000000), 'UTF8'), repeat('fgh', 8000000))""");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void restoresTheDump(String format) throws SQLException, IOException {
        String table = "restored_" + format;
        cluster.executeSql(0, "CREATE TABLE %s (LIKE manuals)".formatted(table));
        try (Connection connection = cluster.openConnection(0)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            ByteArrayOutputStream dump = new ByteArrayOutputStream();
            copies.copyOut(
                    "COPY (SELECT * FROM manuals ORDER BY (id + 2000) %% 3001) TO STDOUT (FORMAT %s)".formatted(format),
                    dump);
            copies.copyIn(
                    "COPY %s FROM STDIN (FORMAT %s)".formatted(table, format),
                    new ByteArrayInputStream(dump.toByteArray()));
        }

        assertThat(cluster.executeSql(0, SELECT_DIGESTS.formatted(table)))
                .hasSize(3001)
                .isEqualTo(cluster.executeSql(0, SELECT_DIGESTS.formatted("manuals")));
    }

    @Test
    void refusesARowBeyondTheShareOfTheHeap() throws SQLException {
        byte[] row = new byte[130 << 20];
        Arrays.fill(row, (byte) 'x');
        try (Connection connection = cluster.openConnection(0)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();

            assertThatThrownBy(() -> copies.copyIn("COPY manuals (body) FROM STDIN", new ByteArrayInputStream(row)))
                    .hasFieldOrPropertyWithValue("SQLState", "54000")
                    .hasMessageContaining("row exceeds the limit");
        }
    }
}
