package io.nyala.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.AnalyzedQuery.ResultColumn;
import io.nyala.analyzer.context.Parameters;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.state.Snapshots;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers what the SQL logic tests cannot see: parameter types, positions, hints, dependencies, privileges and limits. */
class AnalyzerTest {
    private static final int OWNER_ID = 20_000;
    private static final int READER_ID = 20_001;
    private static final int SCHEMA_ID = 20_002;
    private static final int TABLE_ID = 20_003;
    private static final int VIEW_ID = 20_004;
    private static final int DEPOT_ID = 20_010;
    private static final List<String> SEARCH_PATH = List.of("freight", "public");

    private MetadataSnapshot snapshot = Snapshots.createEmpty()
            .withUncommitted(List.of(
                    new Change.CreateRole(new Role(OWNER_ID, "owner", false, true, null, List.of())),
                    new Change.CreateRole(new Role(READER_ID, "reader", false, true, null, List.of())),
                    new Change.CreateSchema(SCHEMA_ID, "freight", OWNER_ID),
                    new Change.CreateTable(
                            TABLE_ID,
                            SCHEMA_ID,
                            "shipment",
                            OWNER_ID,
                            List.of(
                                    new Column(1, "id", DataType.BIGINT, false),
                                    new Column(2, "weight", DataType.ofNumeric(8, 2), false),
                                    new Column(3, "status", DataType.TEXT, false),
                                    new Column(4, "day", DataType.DATE, false)),
                            List.of(4))));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 FROM shipment WHERE id = $1 AND weight > $2 AND day BETWEEN $3 AND $4   | [bigint, numeric, date, date]
            SELECT 1 FROM shipment WHERE id = ANY ($1) AND status IN ($2, 'a') AND $3        | [bigint[], text, boolean]
            SELECT $1, $2::int, upper($3) FROM shipment LIMIT $4 OFFSET $5                   | [text, integer, text, bigint, bigint]
            SELECT 1 FROM shipment WHERE $1 IS NULL OR id = $1                               | [bigint]
            SELECT date_trunc($1, day) FROM shipment GROUP BY date_trunc($1, day)            | [text]
            SELECT id FROM shipment UNION SELECT $1                                          | [bigint]
            SELECT sum(id) OVER (ROWS $1 PRECEDING), lag(id, $2) OVER () FROM shipment       | [bigint, integer]
            SELECT coalesce($1, id), $2 IN (SELECT day FROM shipment) FROM shipment          | [bigint, date]
            SELECT * FROM generate_series(1, $1), (VALUES (1.5), ($2)) v                     | [integer, numeric]
            INSERT INTO shipment (day, weight) VALUES ($1, $2), ($3, $4 + 1)                 | [date, numeric, date, integer]
            SELECT percentile_cont($1) WITHIN GROUP (ORDER BY id) FROM shipment              | [double precision]
            INSERT INTO shipment SELECT $1, $2                                               | [bigint, numeric]
            """)
    void infersParameterTypes(String sql, String expectedTypes) {
        ParsedStatement parsed = SqlParser.parseStatements(sql).getFirst();
        Analyzer analyzer = createAnalyzer(
                "owner", new Parameters.Declared(Collections.nCopies(parsed.parameterCount(), DataType.UNKNOWN)));
        analyzeStatement(analyzer, parsed.statement());
        assertThat(analyzer.getParameterTypes()).hasToString(expectedTypes);
    }

    @Test
    void describesAParameterResultWithItsInferredType() {
        AnalyzedQuery query = createAnalyzer("owner", new Parameters.Declared(List.of(DataType.UNKNOWN)))
                .analyzeQuery(SqlParser.parseQuery("SELECT $1 FROM shipment WHERE id = $1"));
        assertThat(query.getResultColumns().getFirst().type()).isEqualTo(DataType.BIGINT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id + wieght FROM shipment              | 42703 | 13 | "weight"
            SELECT "Status" FROM shipment                 | 42703 | 8  | "status"
            SELECT 1 FROM shipments                       | 42P01 | 15 | "shipment"
            SELECT shipmnt.id FROM shipment               | 42P01 | 8  | "shipment"
            SELECT 1 + lenght(status) FROM shipment       | 42883 | 12 | length
            SELECT 1::timestmp                            | 42704 | 11 | "timestamp"
            SELECT 1, status + id FROM shipment           | 42883 | 18 |
            SELECT day, id FROM shipment GROUP BY day     | 42803 | 13 |
            SELECT 1, 'x'::integer                        | 22P02 | 11 |
            """)
    void reportsPositionsAndNearNames(String sql, String code, int position, String nearName) {
        NyalaException error = catchError("owner", sql);
        assertThat(error.getSqlState().getCode()).isEqualTo(code);
        assertThat(error.getPosition()).isEqualTo(position);
        assertThat(String.valueOf(error.getHint())).contains(nearName == null ? "" : nearName);
    }

    @Test
    void reportsOriginsAndDependencies() {
        AnalyzedQuery query =
                analyzeSql("owner", "SELECT s.state, 1 FROM (SELECT status AS state FROM shipment WHERE id > 0) s");
        assertThat(query.columns()).extracting(ResultColumn::columnNumber).containsExactly(3, 0);
        assertThat(query.dependencies()).containsExactly(new Dependency(TABLE_ID, List.of(1, 3)));
        assertThat(query.tableIds()).containsExactly((long) TABLE_ID);
    }

    @Test
    void readsThroughAViewWithItsOwnersPrivileges() {
        createView(OWNER_ID);
        assertThat(catchError("reader", "SELECT 1 FROM freight.ids"))
                .hasMessage("permission denied for schema freight");
        assertThat(catchError("reader", "SELECT 1 FROM idss").getHint()).isNull();
        grantToReader(SCHEMA_ID, Privilege.USAGE);
        assertThat(catchError("reader", "SELECT 1 FROM ids")).hasMessage("permission denied for view ids");
        grantToReader(VIEW_ID, Privilege.SELECT);
        assertThat(analyzeSql("reader", "SELECT id FROM ids").tableIds()).containsExactly((long) TABLE_ID);
        assertThat(catchError("reader", "SELECT (SELECT 1 FROM shipment) FROM ids"))
                .hasMessage("permission denied for table shipment");
    }

    @Test
    void refusesAViewWhoseOwnerCannotReadItsTable() {
        createView(READER_ID);
        grantToReader(SCHEMA_ID, Privilege.USAGE);
        NyalaException error = catchError("reader", "SELECT 1, 2, 3 FROM ids");
        assertThat(error).hasMessage("permission denied for table shipment");
        assertThat(error.getPosition()).isEqualTo(21);
    }

    @Test
    void plansALargeInsertAsOneValuesNode() {
        AnalyzedQuery query = analyzeSql(
                "owner",
                "INSERT INTO shipment VALUES " + "(1, 2.5, 'a', '2026-01-01'), ".repeat(99_999)
                        + "(2, NULL, DEFAULT, NULL)");
        assertThat(((Values) query.root()).rows()).hasSize(100_000);
        assertThat(query.root().getOutputColumns()).isEqualTo(query.getResultColumns());
    }

    @Test
    void refusesExponentialExpansion() {
        StringBuilder commonTables = new StringBuilder("WITH t0 AS (SELECT 1)");
        String condition = "true";
        for (int level = 1; level < 60; level++) {
            commonTables.append(", t%d AS (SELECT 1 FROM t%d a, t%d b)".formatted(level, level - 1, level - 1));
            condition = "(" + condition + " BETWEEN false AND true)";
        }
        assertThat(catchError("owner", commonTables + " TABLE t59").getSqlState())
                .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
        assertThat(catchError("owner", "SELECT " + condition).getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }

    @Test
    void aViewOfAnEarlierReleaseBindsAnotherViewsRowOfATableWhoseRowItUses() {
        createEarlierView(VIEW_ID, "shipment_rows", "SELECT shipment AS r FROM shipment");
        createEarlierView(VIEW_ID + 1, "weights", "SELECT (r).weight FROM shipment_rows JOIN shipment ON r = shipment");
        snapshot = snapshot.withUncommitted(List.of(new Change.RenameColumn(TABLE_ID, 2, "kg")));

        assertThat(analyzeSql("owner", "TABLE weights")
                        .getResultColumns()
                        .getFirst()
                        .type())
                .isEqualTo(DataType.ofNumeric(8, 2));
    }

    @Test
    void aViewOfAnEarlierReleaseKeepsIgnoringColumnAliasesInARowField() {
        String sql = "SELECT (s).weight FROM shipment s (weight, mass)";
        createEarlierView(VIEW_ID, "weights", sql);
        ViewMetadata view = (ViewMetadata) snapshot.findRelation(VIEW_ID).orElseThrow();

        assertThat(createAnalyzer("owner", Parameters.NONE)
                        .deriveViewTypes(view)
                        .getFirst()
                        .type())
                .isEqualTo(DataType.ofNumeric(8, 2));
        assertThat(analyzeSql("owner", sql).getResultColumns().getFirst().type())
                .isEqualTo(DataType.BIGINT);
    }

    /** A comparison without a column of the left side becomes a filter of the subquery. With the guard it runs for each pair of rows. */
    @ParameterizedTest
    @CsvSource({"1 + 2, false", "1 / 0, true"})
    void aConstantOperandOfAllIsGuardedOnlyIfItFails(String operand, boolean isGuarded) {
        String sql =
                "SELECT CASE WHEN id > 0 THEN %s > ALL (SELECT id FROM shipment) END FROM shipment".formatted(operand);
        DependentJoin join = PlanTraversal.findNodes(analyzeSql("owner", sql).root(), DependentJoin.class)
                .getFirst();

        assertThat(join.left().getOutputColumns().stream().anyMatch(Expressions.getColumns(join.condition())::contains))
                .isEqualTo(isGuarded);
    }

    /** No release before 0.6 recorded the fields when a column was added. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT (r).*, fee FROM pairs                                    | false
            SELECT * FROM (SELECT (r).*, fee FROM pairs) s (a, b, c, d, e)  | false
            SELECT u.*, fee FROM pairs, unnest(ARRAY[r]) u                  | false
            SELECT (r).*, fee FROM pairs UNION SELECT *, 1 FROM shipment    | false
            SELECT (r).*, (d).*, fee FROM pairs                             | false
            SELECT (d).*, (r).*, fee FROM pairs                             | false
            SELECT fee, (r).*, (d).* FROM pairs                             | true
            """)
    void aViewOfAnEarlierReleaseOmitsTheFieldsThatARowHasGained(String sql, boolean changesBothTables) {
        ViewMetadata view = createEarlierViewOfPairs(sql);
        addColumn(TABLE_ID, 5, "cost");
        addColumn(TABLE_ID, 6, "tax");
        if (changesBothTables) {
            addColumn(DEPOT_ID, 2, "capacity");
        }

        List<DataType> expectedTypes =
                view.getColumns().stream().map(Column::type).toList();
        assertThat(createAnalyzer("owner", Parameters.NONE).deriveViewTypes(view))
                .extracting(Analyzer.ViewColumnType::type)
                .isEqualTo(expectedTypes);
        assertThat(analyzeSql("owner", "TABLE expanded").getResultColumns())
                .extracting(column -> column.type())
                .isEqualTo(expectedTypes);
        PrintedText definition =
                new ViewPrinter(createContext("owner", Parameters.NONE), _ -> true, view).formatQuery(true);
        assertThat(definition.problem()).isNull();
        assertThat(analyzeSql("owner", definition.text()).getResultColumns())
                .extracting(column -> column.type())
                .as(definition.text())
                .isEqualTo(expectedTypes);
    }

    @Test
    void aViewOfAnEarlierReleaseFailsIfItsGainedFieldsAreAmbiguous() {
        createEarlierViewOfPairs("SELECT * FROM (SELECT (r).*, (d).* FROM pairs) s (a, b, c, d, e)");
        addColumn(TABLE_ID, 5, "cost");

        assertThat(catchError("owner", "TABLE expanded").getSqlState())
                .isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }

    /** Each level would otherwise double the analyses of those below it. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theGainedFieldsOfEachNestedViewAreInferredOnce() {
        int levelCount = 40;
        createEarlierView(DEPOT_ID, "level_0", "SELECT shipment AS r FROM shipment");
        for (int level = 1; level <= levelCount; level++) {
            createEarlierView(DEPOT_ID + level, "level_" + level, "SELECT * FROM level_" + (level - 1));
        }

        assertThat(analyzeSql("owner", "TABLE level_" + levelCount).getResultColumns())
                .hasSize(1);
    }

    private ViewMetadata createEarlierViewOfPairs(String sql) {
        snapshot = snapshot.withUncommitted(List.of(new Change.CreateTable(
                DEPOT_ID,
                SCHEMA_ID,
                "depot",
                OWNER_ID,
                List.of(new Column(1, "city", DataType.TEXT, false)),
                List.of())));
        createEarlierView(VIEW_ID, "pairs", "SELECT shipment AS r, depot AS d, 5 AS fee FROM shipment, depot");
        createEarlierView(VIEW_ID + 1, "expanded", sql);
        return (ViewMetadata) snapshot.findRelation(VIEW_ID + 1).orElseThrow();
    }

    private void addColumn(int tableId, int columnId, String name) {
        snapshot = snapshot.withUncommitted(
                List.of(new Change.AddColumn(tableId, columnId, name, DataType.SMALLINT, false)));
    }

    /** Stores a view without ViewBindings.bindsRowFields. */
    private void createEarlierView(int viewId, String name, String sql) {
        Analyzer.AnalyzedView view = createAnalyzer("owner", Parameters.NONE).analyzeView(SqlParser.parseQuery(sql));
        ViewBindings bindings = view.bindings();
        List<Column> columns = new ArrayList<>();
        for (ResultColumn column : view.query().columns()) {
            columns.add(new Column(
                    columns.size() + 1, column.name(), column.column().type(), false));
        }
        ViewDefinition definition = new ViewDefinition(
                sql,
                columns,
                SEARCH_PATH,
                view.query().dependencies(),
                Extensions.EMPTY.withValue(
                        Extension.VIEW_RESOLVED_QUERY,
                        new ViewBindings(
                                        bindings.relations(),
                                        bindings.literalValues(),
                                        bindings.dialect(),
                                        false,
                                        Map.of(),
                                        List.of())
                                .toBytes()));
        snapshot =
                snapshot.withUncommitted(List.of(new Change.CreateView(viewId, SCHEMA_ID, name, OWNER_ID, definition)));
    }

    private void createView(int ownerId) {
        String sql = "SELECT id FROM shipment";
        ViewDefinition definition = new ViewDefinition(
                sql,
                List.of(new Column(1, "id", DataType.BIGINT, false)),
                SEARCH_PATH,
                analyzeSql("owner", sql).dependencies());
        snapshot = snapshot.withUncommitted(
                List.of(new Change.CreateView(VIEW_ID, SCHEMA_ID, "ids", ownerId, definition)));
    }

    private void grantToReader(int objectId, Privilege privilege) {
        snapshot = snapshot.withUncommitted(
                List.of(new Change.SetPrivileges(objectId, READER_ID, Set.of(privilege), true)));
    }

    private NyalaException catchError(String userName, String sql) {
        return catchThrowableOfType(NyalaException.class, () -> analyzeSql(userName, sql));
    }

    private AnalyzedQuery analyzeSql(String userName, String sql) {
        return analyzeStatement(
                createAnalyzer(userName, Parameters.NONE),
                SqlParser.parseStatements(sql).getFirst().statement());
    }

    private AnalyzedQuery analyzeStatement(Analyzer analyzer, Statement statement) {
        return statement instanceof Statement.Insert insert
                ? analyzer.analyzeInsertSource(snapshot.findTable(TABLE_ID).orElseThrow(), insert)
                : analyzer.analyzeQuery(((Statement.Select) statement).query());
    }

    private Analyzer createAnalyzer(String userName, Parameters parameters) {
        return new Analyzer(createContext(userName, parameters));
    }

    private AnalysisContext createContext(String userName, Parameters parameters) {
        EvaluationContext evaluationContext = new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
        return new AnalysisContext(
                snapshot, SEARCH_PATH, userName, (_, _) -> null, evaluationContext, parameters, new ColumnAllocator());
    }
}
