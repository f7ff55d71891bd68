package io.nyala.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.state.Snapshots;
import io.nyala.parser.SqlParser;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Views and functions in the formats of earlier releases keep their meaning, and are printed only with it. */
class FormerDefinitionTest {
    private static final int OWNER_ID = 20_000;
    private static final int SCHEMA_ID = 20_001;
    private static final int TABLE_ID = 20_002;
    private static final int FUNCTION_ID = 20_003;
    private static final int VIEW_ID = 20_004;
    private static final int RELEASE_0_5_LEVEL = 6;
    private static final List<String> ZONES = List.of("Asia/Tokyo", "UTC", "America/Lima");
    private static final List<String> SEARCH_PATH = List.of("freight");
    private static final long NOW_MICROS = 77;
    private static final long TOKYO_EPOCH_MICROS = -TimeUnit.HOURS.toMicros(9);

    private MetadataSnapshot snapshot = Snapshots.createEmpty(RELEASE_0_5_LEVEL)
            .withUncommitted(List.of(
                    new Change.CreateRole(new Role(OWNER_ID, "owner", false, true, null, List.of())),
                    new Change.CreateSchema(SCHEMA_ID, "freight", OWNER_ID),
                    new Change.CreateTable(
                            TABLE_ID,
                            SCHEMA_ID,
                            "depot",
                            OWNER_ID,
                            List.of(
                                    new Column(1, "id", DataType.INTEGER, false),
                                    new Column(2, "name", DataType.TEXT, false)),
                            List.of())));

    @Test
    void viewWithoutBindingsUnnestsRowsIntoOneColumn() {
        String sql =
                "SELECT n, (stop).name FROM (SELECT array_agg(d) AS stops FROM depot d) route, unnest(stops) WITH ORDINALITY u (stop, n)";
        ViewMetadata view = createView(new ViewDefinition(
                sql,
                List.of(new Column(1, "n", DataType.BIGINT, false), new Column(2, "name", DataType.TEXT, false)),
                SEARCH_PATH,
                List.of(new ViewDefinition.Dependency(TABLE_ID, List.of(1, 2)))));

        assertThat(new Analyzer(createContext("UTC")).deriveViewTypes(view))
                .extracting(Analyzer.ViewColumnType::type)
                .containsExactly(DataType.BIGINT, DataType.TEXT);
        assertThat(printView(view, "UTC").problem()).contains("release 0.2");
    }

    @Test
    void viewKeepsTheRecordedZoneOfAFunctionWithoutForm() {
        ViewMetadata view = createCallingView("1970-01-01", TOKYO_EPOCH_MICROS);

        assertThat(evaluateView(view, "UTC")).isEqualTo(TOKYO_EPOCH_MICROS);
        assertThat(evaluateView(view, "Asia/Tokyo")).isEqualTo(TOKYO_EPOCH_MICROS);
        assertThat(printView(view, "Asia/Tokyo")).isEqualTo(new PrintedText("SELECT get_time()", null));
        assertThat(printView(view, "UTC").problem()).isNotNull();
    }

    @Test
    void upgradeGivesAFunctionTheValueThatItsViewRecorded() {
        ViewMetadata view = createCallingView("1970-01-01", TOKYO_EPOCH_MICROS);
        raiseFeatureLevel();
        for (String zone : ZONES) {
            assertThat(evaluateView(view, zone)).isEqualTo(TOKYO_EPOCH_MICROS);
            assertThat(evaluateCall(zone)).isEqualTo(TOKYO_EPOCH_MICROS);
            assertThat(printView(view, zone)).isEqualTo(new PrintedText("SELECT get_time()", null));
        }
        snapshot = snapshot.withUncommitted(List.of(new Change.DropRelation(VIEW_ID, false)));
        assertThat(evaluateCall("UTC")).isEqualTo(TOKYO_EPOCH_MICROS);
        assertThat(printFunction()).isEqualTo(new PrintedText("'1970-01-01 00:00:00+09'", null));
    }

    @Test
    void upgradeBindsAFunctionThatAViewCallsThroughAnother() {
        createFunction(FUNCTION_ID, "get_time", "'1970-01-01'", Map.of());
        createFunction(VIEW_ID + 1, "get_outer", "get_time()", Map.of("get_time", List.of(FUNCTION_ID)));
        ViewMetadata view = createView(defineCaller("get_outer", VIEW_ID + 1, "1970-01-01", TOKYO_EPOCH_MICROS));
        raiseFeatureLevel();
        assertThat(evaluateCall("UTC")).isEqualTo(evaluateView(view, "UTC")).isEqualTo(TOKYO_EPOCH_MICROS);
    }

    @Test
    void directCallFindsATableThatReplacedTheOneOfItsView() {
        long droppedId = VIEW_ID + 1;
        createFunction(FUNCTION_ID, "get_time", "to_timestamp('depot'::regclass::oid::bigint)", Map.of());
        createView(defineCaller(
                "get_time",
                FUNCTION_ID,
                new ViewBindings.TypedText(
                        "depot", DataType.of(TypeKind.REGCLASS).getOid()),
                droppedId));
        raiseFeatureLevel();
        assertThat(new Analyzer(createContext("UTC"))
                        .analyzeQuery(SqlParser.parseQuery("SELECT get_time()"))
                        .root()
                        .toString())
                .contains("depot")
                .doesNotContain(Long.toString(droppedId));
    }

    @Test
    void upgradeMovesTheBoundOfNoPolicy() {
        ViewMetadata view = createCallingView("1970-01-01", 1);
        ViewMetadata olderPolicy = createCallingPolicy(VIEW_ID + 1, TOKYO_EPOCH_MICROS);
        ViewMetadata newerPolicy = createCallingPolicy(VIEW_ID + 2, 0);
        raiseFeatureLevel();
        for (String zone : ZONES) {
            assertThat(evaluateView(olderPolicy, zone)).isEqualTo(TOKYO_EPOCH_MICROS);
            assertThat(evaluateView(newerPolicy, zone)).isEqualTo(0L);
            assertThat(evaluateView(view, zone)).isEqualTo(evaluateCall(zone)).isEqualTo(1L);
            assertThat(printView(newerPolicy, zone).problem()).isNotNull();
        }
    }

    @Test
    void olderCallersOfAnotherRoleChangeNoViewOfTheOwner() {
        int otherId = VIEW_ID + 1;
        createFunction(FUNCTION_ID, "get_time", "'1970-01-01'", Map.of());
        createView(defineCaller("get_time", FUNCTION_ID, "1970-01-01", TOKYO_EPOCH_MICROS));
        ViewMetadata policy = createCallingPolicy(VIEW_ID + 2, TOKYO_EPOCH_MICROS);
        snapshot = snapshot.withUncommitted(List.of(
                new Change.CreateRole(new Role(otherId, "other", false, true, null, List.of())),
                new Change.SetOwner(TABLE_ID, otherId),
                new Change.SetOwner(VIEW_ID, otherId),
                new Change.CreateView(
                        VIEW_ID + 3,
                        SCHEMA_ID,
                        "own",
                        OWNER_ID,
                        defineCaller("get_time", FUNCTION_ID, "1970-01-01", 1))));
        raiseFeatureLevel();
        assertThat(evaluateView(
                        (ViewMetadata) snapshot.findRelation(VIEW_ID + 3).orElseThrow(), "UTC"))
                .isEqualTo(1L);
        assertThat(evaluateView(policy, "UTC")).isEqualTo(TOKYO_EPOCH_MICROS);
    }

    @Test
    void policyAloneGivesAFunctionItsValue() {
        createFunction(FUNCTION_ID, "get_time", "'1970-01-01'", Map.of());
        ViewMetadata policy = createCallingPolicy(VIEW_ID, TOKYO_EPOCH_MICROS);
        raiseFeatureLevel();
        assertThat(evaluateCall("UTC")).isEqualTo(TOKYO_EPOCH_MICROS);
        assertThat(printView(policy, "UTC").problem()).isNull();
    }

    @Test
    void functionWithoutCallersAtTheUpgradeIsQuotedExceptInAPolicy() {
        createFunction(FUNCTION_ID, "get_time", "'1970-01-01'", Map.of());
        raiseFeatureLevel();
        ViewMetadata view = createView(defineCaller("get_time", FUNCTION_ID, "1970-01-01", TOKYO_EPOCH_MICROS));
        assertThat(evaluateView(view, "UTC")).isEqualTo(evaluateCall("UTC")).isEqualTo(0L);
        assertThat(printFunction()).isEqualTo(new PrintedText("'1970-01-01'", null));
        assertThat(evaluateView(createCallingPolicy(VIEW_ID + 1, TOKYO_EPOCH_MICROS), "UTC"))
                .isEqualTo(TOKYO_EPOCH_MICROS);
        assertThat(printFunction()).isEqualTo(new PrintedText("'1970-01-01 00:00:00+09'", null));
    }

    @Test
    void viewDropsTheRecordedClockOfAFunctionWithoutForm() {
        ViewMetadata view = createCallingView("now", 5);
        assertThat(evaluateView(view, "UTC")).isEqualTo(NOW_MICROS);
        raiseFeatureLevel();
        assertThat(evaluateView(view, "UTC")).isEqualTo(evaluateCall("UTC")).isEqualTo(NOW_MICROS);
        assertThat(printFunction()).isEqualTo(new PrintedText("'now'", null));
    }

    @Test
    void functionWithoutFormIsPrintedWithTheValueOfItsView() {
        createCallingView("1970-01-01", TOKYO_EPOCH_MICROS);

        assertThat(printFunction()).isEqualTo(new PrintedText("'1970-01-01 00:00:00+09'", null));
        snapshot = snapshot.withUncommitted(List.of(new Change.DropRelation(VIEW_ID, false)));
        assertThat(printFunction()).isEqualTo(new PrintedText("'1970-01-01'", null));
    }

    @Test
    void newViewRecordsTheLiteralOfAFunctionWithoutForm() {
        createCallingView("1970-01-01", 0);

        assertThat(new Analyzer(createContext("Asia/Tokyo"))
                        .analyzeView(SqlParser.parseQuery("SELECT get_time()"))
                        .bindings()
                        .literalValues())
                .containsValue(TOKYO_EPOCH_MICROS);
    }

    @Test
    void nameThatContainsAClockWordIsBound() {
        Expression cast = new Expression.Cast(
                new Expression.Literal("known", DataType.UNKNOWN), DataType.of(TypeKind.REGCLASS), true);
        LiteralBinder binder = LiteralBinder.createRecording(
                new EvaluationContext(ZoneOffset.UTC, 0, 0, (_, _) -> 7L), new HashMap<>());

        assertThat(binder.withoutClock().bindExpression(cast)).isEqualTo(new Expression.Literal(7L, cast.type()));
    }

    @Test
    void viewKeepsTheOverloadThatRelease05Chose() {
        int otherId = VIEW_ID + 1;
        DataType varchar = DataType.of(TypeKind.VARCHAR);
        createFunction(
                FUNCTION_ID,
                "pick",
                List.of(DataType.NUMERIC, DataType.TEXT, DataType.TEXT),
                "to_timestamp(1)",
                Map.of());
        createFunction(otherId, "pick", List.of(DataType.DOUBLE, varchar, varchar), "to_timestamp(2)", Map.of());
        ViewBindings bindings = ViewBindings.create(
                snapshot, List.of(), _ -> true, Map.of(), Map.of("pick", List.of(FUNCTION_ID, otherId)));
        ViewMetadata view = createView(new ViewDefinition(
                "SELECT least(pick(1,'a','b'), pick(1::float8,'a','b'))",
                List.of(new Column(1, "least", DataType.TIMESTAMPTZ, false)),
                SEARCH_PATH,
                List.of(),
                Extensions.EMPTY.withValue(Extension.VIEW_RESOLVED_QUERY, bindings.toBytes())));

        assertThat(evaluateView(view, "UTC")).isEqualTo(TimeUnit.SECONDS.toMicros(1));
        assertThat(printView(view, "UTC"))
                .isEqualTo(new PrintedText(
                        "SELECT least(freight.pick(CAST(1 AS numeric), CAST('a' AS text), CAST('b' AS text)), pick(1::float8,'a','b'))",
                        null));
    }

    /** Release 0.3 recorded no fields of another view's row, so the text of such a view can gain columns. */
    @Test
    void definitionOmitsTheColumnsThatItsTextHasGained() {
        ViewMetadata view = createView(new ViewDefinition(
                "SELECT 1 AS kg, 2 AS added",
                List.of(new Column(1, "kg", DataType.INTEGER, false)),
                SEARCH_PATH,
                List.of()));

        assertThat(printView(view, "UTC").text()).startsWith("SELECT kg FROM (SELECT 1 AS kg, 2 AS added) AS ");
    }

    private PrintedText printFunction() {
        SqlFunction function = SqlFunction.decodeFunction(
                snapshot.getObjects().findObject(FUNCTION_ID).orElseThrow());
        return FunctionPrinter.formatBody(createContext("Asia/Tokyo"), FUNCTION_ID, function);
    }

    /** Stores a function that returns literal, and a view that has recorded its value, as release 0.5 did. */
    private ViewMetadata createCallingView(String literal, long recordedMicros) {
        createFunction(FUNCTION_ID, "get_time", "'" + literal + "'", Map.of());
        ViewMetadata view = createView(defineCaller("get_time", FUNCTION_ID, literal, recordedMicros));
        assertThat(FunctionCalls.listCalledIds(view.getDefinition())).containsExactly(FUNCTION_ID);
        return view;
    }

    /** Returns the condition as a view. It selects the function's value, which a real condition would compare. */
    private ViewMetadata createCallingPolicy(int policyId, long recordedMicros) {
        ViewDefinition condition = defineCaller("get_time", FUNCTION_ID, "1970-01-01", recordedMicros);
        RowPolicy policy =
                new RowPolicy(policyId, TABLE_ID, "p" + policyId, null, true, List.of(Role.PUBLIC_ID), condition, null);
        snapshot = snapshot.withUncommitted(List.of(new Change.CreateObject(policy.toObject())));
        return policy.toView(snapshot.findRelation(TABLE_ID).orElseThrow(), condition);
    }

    private void createFunction(int id, String name, String body, Map<String, List<Integer>> calledIdsByName) {
        createFunction(id, name, List.of(), body, calledIdsByName);
    }

    private void createFunction(
            int id, String name, List<DataType> types, String body, Map<String, List<Integer>> calledIdsByName) {
        ByteString function = new BinaryWriter()
                .writeFields(
                        1,
                        name,
                        Collections.nCopies(types.size(), ""),
                        types,
                        DataType.TIMESTAMPTZ,
                        false,
                        body,
                        calledIdsByName)
                .toBytes();
        snapshot = snapshot.withUncommitted(List.of(new Change.CreateObject(new CatalogObject(
                id,
                ObjectKind.FUNCTION,
                SCHEMA_ID,
                SqlFunction.formatSignature(name, types),
                OWNER_ID,
                List.of(),
                function))));
    }

    private ViewDefinition defineCaller(String functionName, int functionId, String literal, long recordedMicros) {
        return defineCaller(
                functionName,
                functionId,
                new ViewBindings.TypedText(literal, DataType.TIMESTAMPTZ.getOid()),
                recordedMicros);
    }

    private ViewDefinition defineCaller(
            String functionName, int functionId, ViewBindings.TypedText literal, long recordedValue) {
        ViewBindings bindings = ViewBindings.create(
                snapshot,
                List.of(),
                _ -> true,
                Map.of(literal, recordedValue),
                Map.of(functionName, List.of(functionId)));
        return new ViewDefinition(
                "SELECT " + functionName + "()",
                List.of(new Column(1, functionName, DataType.TIMESTAMPTZ, false)),
                SEARCH_PATH,
                List.of(),
                Extensions.EMPTY.withValue(Extension.VIEW_RESOLVED_QUERY, bindings.toBytes()));
    }

    private void raiseFeatureLevel() {
        snapshot = snapshot.withUncommitted(List.of(new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED)));
    }

    private @Nullable Object evaluateCall(String zone) {
        AnalysisContext context = createContext(zone);
        PlanNode.Project root = (PlanNode.Project) new Analyzer(context)
                .analyzeQuery(SqlParser.parseQuery("SELECT get_time()"))
                .root();
        return ConstantFolder.evaluateConstant(root.expressions().getFirst(), context.evaluationContext());
    }

    private ViewMetadata createView(ViewDefinition definition) {
        snapshot =
                snapshot.withUncommitted(List.of(new Change.CreateView(VIEW_ID, SCHEMA_ID, "v", OWNER_ID, definition)));
        return (ViewMetadata) snapshot.findRelation(VIEW_ID).orElseThrow();
    }

    private @Nullable Object evaluateView(ViewMetadata view, String zone) {
        AnalysisContext context = createContext(zone);
        PlanNode.Project root = (PlanNode.Project) new Analyzer(context).planUncheckedView(view);
        return ConstantFolder.evaluateConstant(root.expressions().getFirst(), context.evaluationContext());
    }

    private PrintedText printView(ViewMetadata view, String zone) {
        return new ViewPrinter(createContext(zone), _ -> true, view).formatQuery(false);
    }

    private AnalysisContext createContext(String zone) {
        return new AnalysisContext(
                snapshot,
                SEARCH_PATH,
                "owner",
                (_, _) -> null,
                new EvaluationContext(ZoneId.of(zone), NOW_MICROS, NOW_MICROS, SessionFunctions.UNAVAILABLE),
                Parameters.NONE,
                new ColumnAllocator());
    }
}
