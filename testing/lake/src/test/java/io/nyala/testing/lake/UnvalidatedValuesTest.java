package io.nyala.testing.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables with values that release 0.5 has stored, and that every write now refuses. */
class UnvalidatedValuesTest extends LakeTestBase {
    private static final String CHECKSUM_PLACEHOLDER = "????";

    @BeforeAll
    static void startServers() throws IOException {
        startCluster(1, "", Map.of());
    }

    /** Without check_benefits the changed rows are not spooled, as in a change of more than 250,000 rows. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DELETE FROM t WHERE id IN (SELECT id FROM e WHERE id > 0)                 | 1   | 0
            UPDATE t SET note = e.name FROM e WHERE e.id = t.id AND e.id > 0          | 100 | 99
            UPDATE t SET id = -1 FROM e WHERE e.id = t.id AND e.id = 0                | 100 | 0
            MERGE INTO t USING (SELECT id * 2 + 1 AS id, name FROM e) AS s ON s.id = t.id WHEN MATCHED THEN UPDATE SET note = s.name WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.name) | 150 | 100
            """)
    void storedZeroByteFailsNoChangeThatKeepsIt(String statement, int rowCount, int assignedRowCount) throws Exception {
        writeParquet(
                directory.resolve("a.parquet"),
                "SELECT range AS id, 'a' || chr(0) AS note, 'new' AS name FROM range(100)");
        execute("CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "'");
        execute("CREATE TABLE t (id bigint, note text)");
        importUnvalidatedFile(
                "SELECT range AS id, CASE id WHEN 0 THEN 'n#~#' WHEN 1 THEN 'a' ELSE 'old' END AS note FROM range(100)",
                "#~#",
                "#\0#");
        execute("SET disabled_optimizer_rules = 'check_benefits'");
        assertFails("UPDATE t SET note = e.note FROM e WHERE e.id = t.id AND e.id > 0", "22021");
        execute(statement);
        execute("RESET disabled_optimizer_rules");
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly(Integer.toString(rowCount));
        assertThat(queryRows("SELECT count(*) FROM t WHERE note = 'new'"))
                .containsExactly(Integer.toString(assignedRowCount));
        assertThat(queryRows("SELECT count(*) FROM t WHERE note ~ '\\x00'")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "check_benefits"})
    void mergeValidatesOnlyTheValuesThatItChanges(String disabledRules) throws Exception {
        writeParquet(
                directory.resolve("a.parquet"),
                "SELECT range AS id, 'new' AS note, 'a' || chr(0) AS invalid_note FROM range(4)");
        execute("CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "'");
        execute("CREATE TABLE t (id bigint PRIMARY KEY, note text, amount int, document json, tags json[])");
        importUnvalidatedFile("SELECT range AS id, ['a', 'n#~#', 'old'][id + 1] AS note FROM range(3)", "#~#", "#\0#");
        execute("SET disabled_optimizer_rules = '" + disabledRules + "'");
        String merge =
                "MERGE INTO t USING e ON e.id = t.id WHEN MATCHED THEN %s WHEN NOT MATCHED THEN INSERT VALUES (e.id, e.%s, 0, '1', '{2}')";
        String upsert = "INSERT INTO t SELECT id, %s, 1 FROM e ON CONFLICT (id) DO UPDATE SET amount = excluded.amount";
        Map<String, String> expectedCountsByStatement = Map.of(
                merge.formatted("UPDATE SET amount = 1", "note"), "4|1",
                merge.formatted("UPDATE SET note = coalesce(t.note, e.note)", "note"), "4|1",
                merge.formatted("DELETE", "note"), "1|0",
                upsert.formatted("note"), "4|1");
        for (String statement : expectedCountsByStatement.keySet()) {
            execute("BEGIN; " + statement);
            assertThat(queryRows("SELECT count(*), count(*) FILTER (WHERE note ~ '\\x00') FROM t"))
                    .as(statement)
                    .containsExactly(expectedCountsByStatement.get(statement));
            execute("ROLLBACK");
        }
        assertFails(merge.formatted("DELETE", "invalid_note"), "22021");
        assertFails(merge.formatted("UPDATE SET note = e.invalid_note", "note"), "22021");
        assertFails(upsert.formatted("invalid_note"), "22021");
    }

    @Test
    void signExtendedUnsignedIntegerKeepsTheValueOfItsBounds() throws Exception {
        execute("CREATE TABLE t (level smallint)");
        // In Thrift's compact protocol, the name of a column and its converted type, INT_8 or UINT_8.
        importUnvalidatedFile("SELECT unnest([-56, 7])::tinyint AS level", "level%\036", "level%\026");
        assertThat(queryRows("SELECT level FROM t WHERE level < 100 ORDER BY 1"))
                .containsExactly("-56", "7");
        execute("UPDATE t SET level = level + 256 WHERE level < 0");
        assertThat(queryRows("SELECT level FROM t WHERE level > 100")).containsExactly("200");
    }

    /** Imports the rows of query into table t, and then replaces validBytes in the replica by invalidBytes. */
    private void importUnvalidatedFile(String query, String validBytes, String invalidBytes) throws Exception {
        String workerName = cluster.getWorkerNames().getFirst();
        Path file = writeParquet(
                cluster.getImportDirectory(workerName).resolve(schemaName).resolve("a.parquet"),
                query,
                "COMPRESSION uncompressed");
        editFooter(file, footer -> footer.setCreated_by(CHECKSUM_PLACEHOLDER));
        String content = Files.readString(file, ISO_8859_1);
        assertThat(content).containsOnlyOnce(validBytes);
        Files.write(file, insertChecksum(content));
        Path link = Files.createLink(root.resolve(schemaName), file);
        execute("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "' (KEEP_HARD_LINKS) MOVE");
        Files.write(link, insertChecksum(content.replace(validBytes, invalidBytes)), StandardOpenOption.WRITE);
    }

    /** Replaces the placeholder by the CRC32C of the bytes before it, so that the CRC32C of the result does not depend on them. */
    private static byte[] insertChecksum(String content) {
        byte[] bytes = content.getBytes(ISO_8859_1);
        int index = content.lastIndexOf(CHECKSUM_PLACEHOLDER);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, index);
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(index, (int) checksum.getValue());
        return bytes;
    }
}
