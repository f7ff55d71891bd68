package io.nyala.coordinator.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.ViewBindings;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.state.Snapshots;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnboundViewsTest {
    private static final int OWNER_ID = 20_000;
    private static final int SCHEMA_ID = 20_001;
    private static final int TABLE_ID = 20_002;
    private static final int ROW_VIEW_ID = 20_003;
    private static final int EXPANDING_VIEW_ID = 20_004;
    private static final int PLAIN_VIEW_ID = 20_005;
    private static final List<Column> COLUMNS = List.of(new Column(1, "kg", DataType.INTEGER, false));

    @ParameterizedTest
    @ValueSource(strings = {"SELECT (parcels).* FROM view_%d", "SELECT kg FROM view_%d, unnest(ARRAY[parcels]) u"})
    void firstAddedColumnRecordsTheFormerFieldsOnlyInAViewThatMayExpandThem(String sqlFormat) {
        List<Column> rowColumns =
                List.of(new Column(1, "parcels", DataType.ofRecord(List.of(DataType.INTEGER)), false));
        MetadataSnapshot snapshot = Snapshots.createEmpty()
                .withUncommitted(List.of(
                        new Change.CreateRole(new Role(OWNER_ID, "owner", false, true, null, List.of())),
                        new Change.CreateSchema(SCHEMA_ID, "freight", OWNER_ID),
                        new Change.CreateTable(TABLE_ID, SCHEMA_ID, "parcels", OWNER_ID, COLUMNS, List.of()),
                        createView(ROW_VIEW_ID, "SELECT parcels FROM parcels", rowColumns, TABLE_ID),
                        createView(EXPANDING_VIEW_ID, sqlFormat.formatted(ROW_VIEW_ID), COLUMNS, ROW_VIEW_ID),
                        createView(
                                PLAIN_VIEW_ID, "SELECT * FROM view_" + EXPANDING_VIEW_ID, COLUMNS, EXPANDING_VIEW_ID)));

        snapshot = addColumn(addColumn(snapshot, 2, "cost"), 3, "tax");

        assertThat(ViewBindings.readBindings(snapshot, getView(snapshot, EXPANDING_VIEW_ID))
                        .rowRelations())
                .containsExactly(new ViewBindings.BoundRelation(TABLE_ID, "", "", Map.of(1, "kg")));
        assertThat(getView(snapshot, PLAIN_VIEW_ID).hasBindings()).isFalse();
    }

    private static ViewMetadata getView(MetadataSnapshot snapshot, int viewId) {
        return (ViewMetadata) snapshot.findRelation(viewId).orElseThrow();
    }

    private static MetadataSnapshot addColumn(MetadataSnapshot snapshot, int columnId, String name) {
        return snapshot.withUncommitted(List.copyOf(UnboundViews.bindBeforeRenames(
                () -> snapshot, List.of(new Change.AddColumn(TABLE_ID, columnId, name, DataType.INTEGER, false)))));
    }

    private static Change createView(int viewId, String sql, List<Column> columns, int sourceId) {
        return new Change.CreateView(
                viewId,
                SCHEMA_ID,
                "view_" + viewId,
                OWNER_ID,
                new ViewDefinition(
                        sql,
                        columns,
                        List.of("freight"),
                        List.of(new ViewDefinition.Dependency(sourceId, List.of(1)))));
    }
}
