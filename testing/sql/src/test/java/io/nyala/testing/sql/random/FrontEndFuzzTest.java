package io.nyala.testing.sql.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.Snapshots;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.ColumnAllocator;
import io.nyala.testing.sql.logic.LogicRecord;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Mutations of the logic tests' statements must be analyzed or refused cleanly. nyala.fuzz.count sets their number, and nyala.fuzz.seed selects others. */
class FrontEndFuzzTest {
    private static final int STATEMENT_COUNT = Integer.getInteger("nyala.fuzz.count", 200_000);
    private static final long FIRST_SEED = Long.getLong("nyala.fuzz.seed", 0) << 32;
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;
    private static final List<String> OTHER_STATEMENTS = List.of(
            "COPY depot (id, name) FROM STDIN WITH CSV HEADER DELIMITER ';' FORCE NOT NULL id",
            "EXPLAIN (ANALYZE, FORMAT text) INSERT OVERWRITE depot SELECT $1, $2",
            "ALTER TABLE depot DROP PARTITION (region = 'a'), ALTER COLUMN id TYPE numeric(10, 2), RENAME name TO title",
            "CREATE USER ann PASSWORD 'a' IN ROLE b; GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann",
            "BEGIN ISOLATION LEVEL SERIALIZABLE; DECLARE c NO SCROLL CURSOR WITH HOLD FOR TABLE depot; FETCH FORWARD 5 FROM c",
            "PREPARE p (int) AS SELECT $1; EXECUTE p (1); SET TIME ZONE INTERVAL '1:00' HOUR TO MINUTE; SHOW CREATE TABLE depot");

    private final MetadataSnapshot snapshot = Snapshots.createEmpty()
            .withUncommitted(List.of(
                    new Change.CreateRole(new Role(TABLE_ID + 2, "tester", true, true, null, List.of())),
                    createTable(
                            TABLE_ID,
                            "depot",
                            Map.of("id", DataType.INTEGER, "name", DataType.TEXT, "region", DataType.TEXT)),
                    createTable(
                            TABLE_ID + 1,
                            "shipment",
                            Map.of(
                                    "id",
                                    DataType.BIGINT,
                                    "depot_id",
                                    DataType.INTEGER,
                                    "weight",
                                    DataType.ofNumeric(8, 2),
                                    "status",
                                    DataType.TEXT,
                                    "day",
                                    DataType.DATE))));

    @Test
    void raisesOnlyClientErrors() throws IOException {
        StatementMutator mutator = new StatementMutator(readCorpus());
        Map<String, String> statementsByFailure = new TreeMap<>();
        int acceptedCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + STATEMENT_COUNT; seed++) {
            String sql = mutator.generateStatement(seed);
            try {
                SqlParser.parseStatements(sql).forEach(this::analyzeStatement);
                acceptedCount++;
            } catch (RuntimeException | StackOverflowError error) {
                if (!(error instanceof NyalaException clientError)
                        || clientError.getSqlState() == SqlState.INTERNAL_ERROR) {
                    statementsByFailure.putIfAbsent(
                            error + " "
                                    + Arrays.stream(error.getStackTrace())
                                            .limit(4)
                                            .toList(),
                            sql);
                }
            }
        }
        System.out.printf(
                "%d of %d mutated statements from seed %d were valid%n", acceptedCount, STATEMENT_COUNT, FIRST_SEED);
        assertThat(statementsByFailure).isEmpty();
        assertThat(acceptedCount).isGreaterThan(STATEMENT_COUNT / 50);
    }

    private void analyzeStatement(ParsedStatement parsed) {
        Analyzer analyzer = new Analyzer(new AnalysisContext(
                snapshot,
                List.of("public"),
                "tester",
                (_, _) -> null,
                new EvaluationContext(ZoneOffset.UTC, 0, 0, (_, _) -> null),
                new Parameters.Declared(Collections.nCopies(parsed.parameterCount(), DataType.UNKNOWN)),
                new ColumnAllocator()));
        if (parsed.statement() instanceof Statement.Select select) {
            analyzer.analyzeQuery(select.query());
        } else if (parsed.statement() instanceof Statement.Insert insert) {
            analyzer.analyzeInsertSource(snapshot.findTable(TABLE_ID + 1).orElseThrow(), insert);
        }
    }

    private static List<String> readCorpus() throws IOException {
        List<String> statements = new ArrayList<>(OTHER_STATEMENTS);
        try (Stream<Path> paths = Files.walk(Path.of("src/test/resources/logic"))) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                LogicRecord.parseRecords(Files.readString(file)).forEach(record -> statements.add(record.sql()));
            }
        }
        return statements;
    }

    private static Change createTable(int tableId, String name, Map<String, DataType> types) {
        List<Column> columns = new ArrayList<>();
        new TreeMap<>(types)
                .forEach((columnName, type) -> columns.add(new Column(columns.size() + 1, columnName, type, false)));
        return new Change.CreateTable(tableId, Schema.PUBLIC_ID, name, Role.ADMINISTRATOR_ID, columns, List.of());
    }
}
