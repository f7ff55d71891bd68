package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions within which producer_id or producer_sequence changes, as in a pipeline of several writes. */
class ProducerTest extends ClientTestBase {
    @BeforeEach
    void commitFirstSequence() throws SQLException {
        execute("CREATE TABLE t (id integer)", "SET producer_id = '" + schemaName + "'", formatWrite(1));
    }

    @Test
    void writesUnderTwoSequencesAreRefused() throws SQLException {
        assertFails(formatWrite(1) + formatWrite(2), "55000").hasMessageContaining("producer_sequence 1");
        assertFails(formatWrite(2) + formatWrite(1), "55000");
        assertFails(
                "SET producer_id = 'other';" + formatWrite(1) + "SET producer_id = '" + schemaName + "';"
                        + formatWrite(1),
                "55000");
        assertThat(query("TABLE t")).containsExactly("1");
    }

    @Test
    void settingsAfterTheLastWriteDoNotReplaceItsSequence() throws SQLException {
        execute(formatWrite(2) + "SET producer_sequence = 1");
        String write = "SET producer_id = '" + schemaName + "';" + formatWrite(3)
                + "RESET producer_id; RESET producer_sequence";
        execute(write, write);
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1", "2", "3");
    }

    @Test
    void onlyAPermanentWriteThatHasASequenceDeterminesIt() throws SQLException {
        execute("BEGIN; SAVEPOINT s;" + formatWrite(1) + "ROLLBACK TO s;" + formatWrite(2) + "COMMIT");
        execute("SET producer_sequence = 1; CREATE TEMP TABLE staged (id integer);" + formatWrite(3));
        String write = "INSERT INTO t VALUES (4); SET producer_sequence = 4";
        execute(write, write);
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1", "2", "3", "4");
    }

    /** Sequence 1 is used, and 2 is not. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rollbackToSavepointDiscardsTheSequenceOfItsWrites(int sequence) throws SQLException {
        String setProducer = "SET producer_id = '" + schemaName + "';";
        execute(
                "RESET producer_id",
                "BEGIN; INSERT INTO t VALUES (0); SAVEPOINT s;" + setProducer + formatWrite(sequence)
                        + "ROLLBACK TO s; COMMIT",
                setProducer + formatWrite(2));
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("0", "1", "2");
    }

    @Test
    void rollbackToSavepointKeepsTheSequenceOfEarlierWrites() throws SQLException {
        execute("BEGIN;" + formatWrite(2)
                + "RESET producer_sequence; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT");
        execute(formatWrite(2));
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1", "2");
    }

    private static String formatWrite(int sequence) {
        return "SET producer_sequence = %d; INSERT INTO t VALUES (%1$d);".formatted(sequence);
    }
}
