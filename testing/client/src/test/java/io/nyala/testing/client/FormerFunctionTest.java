package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.state.Snapshots;
import io.nyala.parser.SqlParser;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.testing.harness.KnownBug;
import io.nyala.vector.type.DataType;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A view on a function that release 0.5 stored. The catalog is built in memory, because a cluster at feature level 7 no longer writes
 * that format, and the test is in this module because the analyzer's cannot depend on {@link KnownBug}.
 */
class FormerFunctionTest {
    private static final int OWNER_ID = 20_000;
    private static final int SCHEMA_ID = 20_001;
    private static final int FUNCTION_ID = 20_002;
    private static final int VIEW_ID = 20_003;
    private static final List<String> SEARCH_PATH = List.of("freight");
    private static final String QUERY = "SELECT get_time()";
    private static final long TOKYO_EPOCH_MICROS = -TimeUnit.HOURS.toMicros(9);

    private final MetadataSnapshot snapshot = createSnapshot();

    @Test
    @KnownBug(id = "answer-702", failure = "the view's value in UTC")
    void viewEqualsItsQueryInEveryTimeZone() {
        ViewMetadata view = (ViewMetadata) snapshot.findRelation(VIEW_ID).orElseThrow();
        for (String zone : List.of("Asia/Tokyo", "UTC")) {
            AnalysisContext context = new AnalysisContext(
                    snapshot,
                    SEARCH_PATH,
                    "owner",
                    (_, _) -> null,
                    new EvaluationContext(ZoneId.of(zone), 0, 0, SessionFunctions.UNAVAILABLE),
                    Parameters.NONE,
                    new ColumnAllocator());
            PlanNode queryPlan = new Analyzer(context)
                    .analyzeQuery(SqlParser.parseQuery(QUERY))
                    .root();

            assertThat(evaluatePlan(new Analyzer(context).planUncheckedView(view), context))
                    .as("the view's value in %s", zone)
                    .isEqualTo(evaluatePlan(queryPlan, context));
        }
    }

    private static @Nullable Object evaluatePlan(PlanNode root, AnalysisContext context) {
        return ConstantFolder.evaluateConstant(
                ((PlanNode.Project) root).expressions().getFirst(), context.evaluationContext());
    }

    /** Stores a function of format version 1, and a view that has recorded its literal in Asia/Tokyo. */
    private static MetadataSnapshot createSnapshot() {
        ByteString function = new BinaryWriter()
                .writeFields(1, "get_time", List.of(), List.of(), DataType.TIMESTAMPTZ, false, "'1970-01-01'", Map.of())
                .toBytes();
        MetadataSnapshot withFunction = Snapshots.createEmpty()
                .withUncommitted(List.of(
                        new Change.CreateRole(new Role(OWNER_ID, "owner", false, true, null, List.of())),
                        new Change.CreateSchema(SCHEMA_ID, "freight", OWNER_ID),
                        new Change.CreateObject(new CatalogObject(
                                FUNCTION_ID,
                                ObjectKind.FUNCTION,
                                SCHEMA_ID,
                                "get_time()",
                                OWNER_ID,
                                List.of(),
                                function))));
        ViewBindings bindings = ViewBindings.create(
                withFunction,
                List.of(),
                _ -> true,
                Map.of(new ViewBindings.TypedText("1970-01-01", DataType.TIMESTAMPTZ.getOid()), TOKYO_EPOCH_MICROS),
                Map.of("get_time", List.of(FUNCTION_ID)));
        ViewDefinition definition = new ViewDefinition(
                QUERY,
                List.of(new Column(1, "get_time", DataType.TIMESTAMPTZ, false)),
                SEARCH_PATH,
                List.of(),
                Extensions.EMPTY.withValue(Extension.VIEW_RESOLVED_QUERY, bindings.toBytes()));
        return withFunction.withUncommitted(
                List.of(new Change.CreateView(VIEW_ID, SCHEMA_ID, "v", OWNER_ID, definition)));
    }
}
