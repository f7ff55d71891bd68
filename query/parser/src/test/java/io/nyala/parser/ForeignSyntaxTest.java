package io.nyala.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nyala.common.NyalaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForeignSyntaxTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT `a` FROM t | double quotes
            SELECT * FROM `t` | double quotes
            SELECT d + INTERVAL 1 DAY FROM t | Quote the value
            SELECT a FROM t ORDER BY ALL | by number
            SELECT * REPLACE (1 AS a) FROM t | EXCLUDE
            FROM t | SELECT * FROM
            SELECT e FROM t LATERAL VIEW explode(a) x AS e | unnest
            CREATE TABLE t (a int) PARTITIONED BY (d date) | only name them
            CREATE TABLE t (a int) STORED AS PARQUET | Omit STORED AS
            CREATE EXTERNAL TABLE t (a int) | FROM FILES
            CREATE OR REPLACE TABLE t AS SELECT 1 | one transaction
            ALTER TABLE t ADD PARTITION (d = 1) | IMPORT NEW FILES
            ALTER TABLE t RECOVER PARTITIONS | IMPORT NEW FILES
            COMPUTE STATS t | statistics
            INVALIDATE METADATA | each commit
            USE freight | search_path
            """)
    void syntaxErrorNamesTheEquivalent(String sql, String expectedText) {
        assertThat(findHint(sql)).contains(expectedText);
    }

    @Test
    void errorAtAnotherPositionHasNoHint() {
        assertThat(findHint("SELECT 'stored as', 1 2")).isNull();
    }

    private static String findHint(String sql) {
        return catchThrowableOfType(NyalaException.class, () -> SqlParser.parseStatements(sql))
                .getHint();
    }
}
