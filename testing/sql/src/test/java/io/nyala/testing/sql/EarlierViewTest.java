package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.state.Snapshots;
import io.nyala.plan.ColumnAllocator;
import io.nyala.testing.harness.KnownBug;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Analyzes views without recorded row fields, after changes that an earlier release has made. */
class EarlierViewTest {
    private static final int OWNER_ID = 20_000;
    private static final int SCHEMA_ID = 20_001;
    private static final int TABLE_ID = 20_002;
    private static final int ROW_VIEW_ID = 20_003;
    private static final int FEE_VIEW_ID = 20_004;
    private static final List<String> SEARCH_PATH = List.of("freight");

    @Test
    @KnownBug(id = "answer-1761", failure = "the source of the column after ADD COLUMN")
    void aliasKeepsItsColumnAfterAnEarlierReleaseHasAddedAField() {
        Column fee = new Column(2, "fee", DataType.BIGINT, false);
        MetadataSnapshot snapshot = Snapshots.createEmpty()
                .withUncommitted(List.of(
                        new Change.CreateRole(new Role(OWNER_ID, "owner", false, true, null, List.of())),
                        new Change.CreateSchema(SCHEMA_ID, "freight", OWNER_ID),
                        new Change.CreateTable(
                                TABLE_ID,
                                SCHEMA_ID,
                                "parcels",
                                OWNER_ID,
                                List.of(new Column(1, "kg", DataType.INTEGER, false)),
                                List.of()),
                        createView(
                                ROW_VIEW_ID,
                                "pairs",
                                "SELECT parcels AS r, 5::bigint AS fee FROM parcels",
                                List.of(new Column(1, "r", DataType.ofRecord(List.of(DataType.INTEGER)), false), fee),
                                new ViewDefinition.Dependency(TABLE_ID, List.of(1))),
                        createView(
                                FEE_VIEW_ID,
                                "fees",
                                "SELECT b AS fee FROM (SELECT (r).*, fee FROM pairs) s (a, b)",
                                List.of(new Column(1, "fee", DataType.BIGINT, false)),
                                new ViewDefinition.Dependency(ROW_VIEW_ID, List.of(1, 2)))));
        assertThat(deriveFeeType(snapshot)).isEqualTo(DataType.BIGINT);

        MetadataSnapshot changed =
                snapshot.withUncommitted(List.of(new Change.AddColumn(TABLE_ID, 2, "cost", DataType.SMALLINT, false)));

        assertThat(deriveFeeType(changed))
                .as("the source of the column after ADD COLUMN")
                .isEqualTo(DataType.BIGINT);
    }

    private static DataType deriveFeeType(MetadataSnapshot snapshot) {
        EvaluationContext evaluationContext = new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
        return new Analyzer(new AnalysisContext(
                        snapshot,
                        SEARCH_PATH,
                        "owner",
                        (_, _) -> null,
                        evaluationContext,
                        Parameters.NONE,
                        new ColumnAllocator()))
                .deriveViewTypes(
                        (ViewMetadata) snapshot.findRelation(FEE_VIEW_ID).orElseThrow())
                .getFirst()
                .type();
    }

    private static Change createView(
            int viewId, String name, String sql, List<Column> columns, ViewDefinition.Dependency dependency) {
        return new Change.CreateView(
                viewId, SCHEMA_ID, name, OWNER_ID, new ViewDefinition(sql, columns, SEARCH_PATH, List.of(dependency)));
    }
}
