package io.nyala.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.FetchDirection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the statements other than queries, whose meaning the SQL logic tests check, and the errors and limits. */
class SqlParserTest {
    @Test
    void splitsStatementsAndCountsParameters() {
        List<ParsedStatement> statements =
                SqlParser.parseStatements("; SELECT ';', $2 ;; /* c */ PREPARE p AS SELECT $1 -- end");
        assertThat(statements)
                .extracting(ParsedStatement::text)
                .containsExactly("SELECT ';', $2", "PREPARE p AS SELECT $1");
        assertThat(statements).extracting(ParsedStatement::parameterCount).containsExactly(2, 0);
        assertThat(((Statement.Prepare) statements.getLast().statement())
                        .statement()
                        .parameterCount())
                .isEqualTo(1);
        assertThat(SqlParser.parseStatements(" ; -- only a comment")).isEmpty();
    }

    @Test
    void joinsStringsAcrossLineBreaks() {
        assertThat(parseStatement("SET a = 'x' -- comment\n 'y'"))
                .isEqualTo(new Statement.SetVariable("a", List.of("xy"), false));
        assertThat(catchError("SET a = 'x' 'y'").getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR);
    }

    @Test
    void parsesTableDefinitions() {
        var table = (Statement.CreateTable)
                parseStatement(
                        "CREATE TABLE IF NOT EXISTS s.\"T\" (index BIGINT NOT NULL, w FLOAT(53), day date NULL) PARTITIONED BY (day)");
        assertThat(table.name().parts()).containsExactly("s", "T");
        assertThat(table.columns())
                .extracting(column -> column.name() + " " + column.type().name() + " " + column.isNotNull())
                .containsExactly("index int8 true", "w float8 false", "day date false");
        assertThat(table.partitionColumns()).containsExactly("day");

        var copy = (Statement.CreateTableAs)
                parseStatement("CREATE TABLE t (a, b) PARTITIONED BY (b) AS SELECT 1, 2 WITH NO DATA");
        assertThat(copy.columnNames()).containsExactly("a", "b");
        assertThat(copy.hasData()).isFalse();
        assertThat(((Statement.CreateView) parseStatement("CREATE OR REPLACE VIEW v AS (SELECT 1) LIMIT 1 -- c"))
                        .queryText())
                .isEqualTo("(SELECT 1) LIMIT 1");
    }

    @Test
    void parsesAlterActions() {
        var alter = (Statement.Alter)
                parseStatement(
                        "ALTER TABLE t DROP partition, RENAME a TO b, IMPORT NEW FILES FROM 'x/y' MOVE, DROP PARTITION (day < DATE '2026-01-01', r IS NULL)");
        assertThat(alter.actions())
                .startsWith(
                        new AlterAction.DropColumn("partition", false, false),
                        new AlterAction.RenameColumn("a", "b"),
                        new AlterAction.ImportFiles("x/y", Map.of(), true, true));
        assertThat(((AlterAction.DropPartition) alter.actions().getLast()).filters())
                .extracting(filter -> filter.columnName() + filter.operator())
                .containsExactly("day<", "r=");
    }

    @Test
    void convertsLegacyCopyOptions() {
        Map<String, String> expected =
                Map.of("format", "csv", "header", "true", "delimiter", ";", "force_not_null", "a,b");
        for (String options : List.of(
                "WITH CSV HEADER DELIMITER AS ';' FORCE NOT NULL a, b",
                "(FORMAT csv, HEADER, DELIMITER ';', FORCE_NOT_NULL (a, b))")) {
            assertThat(((Statement.CopyFrom) parseStatement("COPY t (a, b) FROM STDIN " + options)).options())
                    .isEqualTo(expected);
        }
    }

    @Test
    void parsesSessionStatements() {
        assertThat(parseStatement("SET LOCAL search_path TO \"$user\", public"))
                .isEqualTo(new Statement.SetVariable("search_path", List.of("$user", "public"), true));
        assertThat(parseStatement("SET TIME ZONE INTERVAL '-08:00' HOUR TO MINUTE"))
                .isEqualTo(new Statement.SetVariable("timezone", List.of("<-08>+08"), false));
        assertThat(parseStatement("SHOW TRANSACTION ISOLATION LEVEL"))
                .isEqualTo(new Statement.ShowVariable("transaction_isolation"));
        assertThat(parseStatement(
                        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY"))
                .isEqualTo(new Statement.SetTransaction(new Statement.TransactionModes("read committed", true), true));
        assertThat(parseStatement("ROLLBACK TO SAVEPOINT a")).isEqualTo(new Statement.RollbackToSavepoint("a"));
        assertThat(parseStatement("FETCH FORWARD -2 FROM c"))
                .isEqualTo(new Statement.Fetch("c", FetchDirection.BACKWARD, 2, false));
        assertThat(parseStatement("MOVE ALL c"))
                .isEqualTo(new Statement.Fetch("c", FetchDirection.FORWARD, Long.MAX_VALUE, true));
        assertThat(((Statement.Explain) parseStatement("EXPLAIN (ANALYZE, COSTS off) (SELECT 1)")).isAnalyze())
                .isTrue();
    }

    @Test
    void parsesRolesAndKeepsPasswordsOutOfToString() {
        Statement user = parseStatement("CREATE USER ann WITH PASSWORD 'secret' IN ROLE analysts");
        assertThat(user)
                .isEqualTo(new Statement.CreateRole(
                        "ann", new Statement.RoleOptions(true, null, "secret"), List.of("analysts")));
        assertThat(user.toString()).doesNotContain("secret");
        assertThat(parseStatement("REVOKE analysts FROM ann"))
                .isEqualTo(new Statement.GrantRoles(true, List.of("analysts"), List.of("ann")));
        var grant =
                (Statement.GrantPrivileges) parseStatement("GRANT SELECT, insert ON ALL TABLES IN SCHEMA s TO PUBLIC");
        assertThat(grant.privileges()).containsExactly("SELECT", "INSERT");
        assertThat(grant.target()).isEqualTo(Statement.GrantTarget.ALL_TABLES_IN_SCHEMA);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 FROM             | 14 | syntax error at end of input
            SELECT '😀😀' FORM t      | 18 | syntax error at or near "t"
            SELECT 1; SELEC 2         | 11 | syntax error at or near "SELEC"
            SELECT a FROM t WHERE 'x  | 23 | unterminated quoted string at or near "'x"
            SELECT 1 /* open          | 10 | unterminated /* comment at or near "/* open"
            """)
    void reportsPositionsInCodePoints(String sql, int position, String message) {
        NyalaException error = catchError(sql);
        assertThat(error).hasMessage(message);
        assertThat(error.getPosition()).isEqualTo(position);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET a[1] = 1", "CREATE TABLE t (a int UNIQUE)", "CREATE TABLE t (a int DEFAULT 1)",
                        "LOCK TABLE t",
                "CREATE MATERIALIZED VIEW v TABLESPACE s AS SELECT 1", "COPY t FROM 'data.csv'", "SELECT 1 FOR UPDATE",
                        "INSERT INTO t VALUES (1) RETURNING a",
                "GRANT SELECT ON t TO a WITH GRANT OPTION"
            })
    void refusesUnsupportedSyntax(String sql) {
        assertThat(catchError(sql).getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(",
                "NOT ",
                "- ",
                "f(",
                "(SELECT ",
                "CASE WHEN ",
                "ARRAY[",
                "1 + ",
                "* FROM (SELECT ",
                "1 UNION SELECT "
            })
    void refusesDeepExpressions(String repeatedText) {
        NyalaException error = catchError("SELECT " + repeatedText.repeat(100_000));
        assertThat(error.getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
        assertThat(error).hasMessageContaining("exceeds the limit of");
    }

    @Test
    void refusesOversizedText() {
        assertThat(catchError(" ".repeat(ParserLimits.MAX_TEXT_LENGTH + 1)).getSqlState())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(catchError(";".repeat(ParserLimits.MAX_TOKEN_COUNT + 1)).getSqlState())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void acceptsLongFlatLists() {
        assertThat(SqlParser.parseStatements(
                        "SELECT " + "a = 1 OR ".repeat(50_000) + "a IN (" + "1, ".repeat(50_000) + "1)"))
                .hasSize(1);
    }

    private static Statement parseStatement(String sql) {
        return SqlParser.parseStatements(sql).getFirst().statement();
    }

    private static NyalaException catchError(String sql) {
        return catchThrowableOfType(NyalaException.class, () -> SqlParser.parseStatements(sql));
    }
}
