package io.nyala.catalog.commit;

import static io.nyala.metadata.access.Role.ADMINISTRATOR_ID;
import static io.nyala.metadata.relation.Schema.PUBLIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.state.DefinitionSizes;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.type.DataType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataBudgetTest {
    private static final int MIB = 1 << 20;
    /** The smallest heap of a local cluster's worker, which gives a limit of 10 MiB. */
    private static final long HEAP_BYTES = 160L * MIB;

    private static final int TABLE_ID = 20_000;
    private static final List<Column> COLUMNS =
            List.of(new Column(1, "weight", DataType.INTEGER, false), new Column(2, "region", DataType.TEXT, false));

    private MetadataState state = MetadataState.INITIAL;
    private final MetadataBudget budget = new MetadataBudget(() -> state);

    @BeforeEach
    void createTable() {
        applyChanges(MetadataState.createBootstrapChanges("admin", null));
        commit(createTable(TABLE_ID));
    }

    @Test
    void stateAboveTheLimitRefusesEveryGrowthAndNothingElse() {
        applyChanges(List.of(createView(30_000, 6 * MIB), createView(30_001, 6 * MIB)));

        assertRefused(createView(30_002, 10));
        assertRefused(createTable(30_002));
        assertRefused(new Change.CreateSchema(30_002, "archive", ADMINISTRATOR_ID));
        assertRefused(new Change.CreateRole(new Role(30_002, "kim", false, true, null, List.of())));
        assertRefused(new Change.SetPrivileges(TABLE_ID, Role.PUBLIC_ID, Set.of(Privilege.SELECT), true));
        assertRefused(createComment(Change.SetExtension.CLUSTER_ID, -1, 10));
        assertRefused(createComment(ADMINISTRATOR_ID, -1, 10));
        assertRefused(createComment(30_000, -1, 10));
        commit(new Change.AddColumn(TABLE_ID, 0, "note", DataType.TEXT, false), createComment(TABLE_ID, -1, 10));
        commit(new Change.SetPrivileges(PUBLIC_ID, Role.PUBLIC_ID, Set.of(Privilege.USAGE), false));
        commit(createView(30_000, 5 * MIB));
        commit(new Change.DropRelation(30_001, false), createView(30_002, 10));
        commit(createView(30_003, 4 * MIB));
    }

    @Test
    void auditRecordOfADropPassesAboveTheLimit() {
        applyChanges(List.of(createView(30_000, 12 * MIB), createView(30_001, 10)));
        IntFunction<Change> createRecord = byteCount -> new Change.CreateObject(new CatalogObject(
                30_002,
                ObjectKind.AUDIT_RECORDS,
                0,
                "30002",
                ADMINISTRATOR_ID,
                List.of(),
                ByteString.copyFrom(new byte[byteCount])));

        assertRefused(createView(30_003, 10), createRecord.apply(2000));
        assertRefused(new Change.DropRelation(30_001, false), createRecord.apply(MIB));
        commit(new Change.DropRelation(30_001, false), createRecord.apply(2000));
    }

    /** The types take about 25 MB of heap, and a sixteenth of that when encoded. */
    @Test
    void definitionsCountByTheirObjectsAndNotOnlyByTheirEncoding() {
        DataType chain = DataType.INTEGER;
        for (int depth = 0; depth < 20; depth++) {
            chain = DataType.ofStruct(List.of("a"), List.of(chain));
        }
        DataType type = DataType.ofStruct(
                IntStream.range(0, 30).mapToObj(index -> "f" + index).toList(), Collections.nCopies(30, chain));
        List<Column> columns = IntStream.rangeClosed(1, 500)
                .mapToObj(id -> new Column(id, "c" + id, type, false))
                .toList();

        assertRefused(new Change.CreateTable(30_000, PUBLIC_ID, "nested", ADMINISTRATOR_ID, columns, List.of()));
        assertRefused(createView(30_000, new ViewDefinition("SELECT", columns, List.of(), List.of())));
        assertRefused(createView(
                30_000, new ViewDefinition("SELECT", COLUMNS, Collections.nCopies(500_000, "a"), List.of())));
        commit(createView(30_000, new ViewDefinition("SELECT", columns.subList(0, 20), List.of(), List.of())));
    }

    @Test
    void concurrentCommitsShareTheLimit() {
        Runnable reservation = reserveBytes(List.of(createView(30_000, 6 * MIB)));

        assertRefused(createView(30_001, 6 * MIB));
        reservation.run();

        commit(createView(30_001, 6 * MIB));
    }

    @Test
    void definitionOfOneTableIsLimitedButCanAlwaysShrink() {
        commit(createComment(TABLE_ID, -1, 7 * MIB));
        assertRefused(createComment(TABLE_ID, -2, 2 * MIB));

        applyChanges(List.of(createComment(TABLE_ID, -2, 9 * MIB)));

        commit(createComment(TABLE_ID, -1, 0));
    }

    @Test
    void transactionThatRewritesTooManyDefinitionsIsRefused() {
        commit(createTable(30_000), createComment(30_000, -1, 6 * MIB));
        commit(createComment(TABLE_ID, -1, 6 * MIB));

        assertRefused(new Change.RenameColumn(TABLE_ID, 1, "mass"), new Change.RenameColumn(30_000, 1, "mass"));
        commit(new Change.DropRelation(TABLE_ID, false), new Change.DropRelation(30_000, false));
    }

    @Test
    void longPartitionValuesAreRefusedExceptInACompaction() {
        List<NewFile> files = List.of(new NewFile(
                1, 100, 1, 0, List.of("worker-1"), new ColumnMapping(Map.of(1, "weight")), List.of("x".repeat(9000))));

        assertRefused(new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY));
        reserveBytes(List.of(new Change.ReplaceFiles(TABLE_ID, List.of(2L), files)));
    }

    @Test
    void twelveThousandTablesWithGrantsTakeAThirdOfTheSmallestLimit() {
        for (int tableId : IntStream.range(30_000, 42_000).toArray()) {
            applyChanges(List.of(
                    createTable(tableId),
                    new Change.SetPrivileges(
                            tableId, Role.PUBLIC_ID, Set.of(Privilege.SELECT, Privilege.INSERT), true)));
        }

        long measuredBytes = DefinitionSizes.measureRootGrowth(MetadataState.INITIAL, state);

        assertThat(measuredBytes).isBetween((long) StateCodec.encodeRoot(state).size(), HEAP_BYTES / 16 / 3);
        assertThat(DefinitionSizes.measureRootGrowth(state, MetadataState.INITIAL))
                .isEqualTo(-measuredBytes);
    }

    private void assertRefused(Change... changes) {
        assertThatThrownBy(() -> commit(changes))
                .isInstanceOfSatisfying(
                        NyalaException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }

    private void commit(Change... changes) {
        Runnable reservation = reserveBytes(List.of(changes));
        applyChanges(List.of(changes));
        reservation.run();
    }

    private Runnable reserveBytes(List<Change> changes) {
        return budget.reserveBytes(CommitRequest.newBuilder().setCommitId(1).build(), changes, HEAP_BYTES);
    }

    private void applyChanges(List<Change> changes) {
        MetadataEditor editor = new MetadataEditor(state);
        changes.forEach(editor::applyChange);
        state = editor.finish().state();
    }

    private static Change createTable(int tableId) {
        return new Change.CreateTable(tableId, PUBLIC_ID, "t" + tableId, ADMINISTRATOR_ID, COLUMNS, List.of(2));
    }

    private static Change createView(int viewId, int textLength) {
        return createView(viewId, new ViewDefinition("x".repeat(textLength), COLUMNS, List.of(), List.of()));
    }

    private static Change createView(int viewId, ViewDefinition definition) {
        return new Change.CreateView(viewId, PUBLIC_ID, "v" + viewId, ADMINISTRATOR_ID, definition);
    }

    private static Change createComment(int objectId, int tag, int length) {
        return new Change.SetExtension(objectId, tag, ByteString.copyFrom(new byte[length]), null);
    }
}
