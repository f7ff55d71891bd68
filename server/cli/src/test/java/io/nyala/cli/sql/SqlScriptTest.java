package io.nyala.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlScriptTest {
    @Test
    void splitsAtSemicolonsOutsideQuotesAndComments() {
        SqlScript script = SqlScript.splitText("""
                -- leading; comment
                SELECT ';', "a;b", E'\\';', $x$ ; $$ $x$ /* ; /* ; */ ; */ -- ;
                ;; SELECT a$b$c; SELECT 2""");

        assertThat(script.statements()).hasSize(2).last().isEqualTo("SELECT a$b$c");
        assertThat(script.statements().getFirst()).startsWith("SELECT ';'").endsWith("-- ;\n");
        assertThat(script.remainder()).isEqualTo("SELECT 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 'a;", "SELECT \"a;", "SELECT $$a;", "/* a;", "SELECT 1 -- a;"})
    void keepsUnfinishedTextAsRemainder(String text) {
        assertThat(SqlScript.splitText(text)).isEqualTo(new SqlScript(List.of(), text));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT E'a'\n'\\'; b'",
                "SELECT E'a' -- '\r '\\'; b'",
                "SELECT 1 -- a\r, '\n; b'",
                "SELECT $€$ ; $€$",
                "SELECT $é1é$ ; $é1é$",
                "SELECT €e'\\'",
                "SELECT a€$b$",
                "SELECT E'a' '\\'"
            })
    void endsAStatementWhereTheServerDoes(String statement) {
        assertThat(SqlScript.splitText(statement + "; SELECT 2"))
                .isEqualTo(new SqlScript(List.of(statement), "SELECT 2"));
    }

    @Test
    void ignoresTrailingComments() {
        assertThat(SqlScript.splitText("SELECT 1; /* a */ -- b")).isEqualTo(new SqlScript(List.of("SELECT 1"), ""));
    }
}
