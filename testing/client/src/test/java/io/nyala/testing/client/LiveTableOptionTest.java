package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.CommandRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values of --primary-key and retention that would overwrite or drop other rows than the user means. */
class LiveTableOptionTest extends ClientTestBase {
    @Test
    void loadRefusesAPrimaryKeyThatTheTableLacks(@TempDir Path directory) throws Exception {
        execute("CREATE TABLE t (id integer PRIMARY KEY, day integer, note text); INSERT INTO t VALUES (1, 1, 'old')");
        Path file = Files.writeString(directory.resolve("notes.csv"), "ID,Day,note\n1,2,new\n");
        assertThat(runLoad("--upsert", file).errorText()).contains("--primary-key", "has (id)");
        execute("ALTER TABLE t DROP CONSTRAINT t_pkey");
        assertThat(runLoad("--create", file).errorText()).contains("--primary-key", "has none");
        execute("ALTER TABLE t ADD PRIMARY KEY (id, day)");
        runLoad("--upsert", file).checkSuccess();
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1|1|old", "1|2|new");
    }

    @Test
    void retentionRefusesAnAmbiguousUnit() throws SQLException {
        execute("CREATE TABLE t (id integer, day date) PARTITIONED BY (day)");
        for (String interval : List.of("84m", "120 M", "@ 4000")) {
            assertFails("ALTER TABLE t SET (retention = '" + interval + "')", "22023");
        }
        for (String interval : List.of("84 mon", "84 months", "90 min", "P84M", "400d", "36:00:00")) {
            execute("ALTER TABLE t SET (retention = '" + interval + "')");
        }
    }

    private CommandRun runLoad(String option, Path file) {
        return CommandRun.executeCommand(
                "load",
                "--url",
                cluster.getSqlUrl(0),
                "--table",
                schemaName + ".t",
                "--primary-key",
                "Day,ID",
                option,
                file);
    }
}
