package io.nyala.metadata.state;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static io.nyala.metadata.access.Role.ADMINISTRATOR_ID;
import static io.nyala.metadata.relation.Schema.PUBLIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DefinitionChangesTest {
    private static final int VIEW_ID = 20_001;
    private static final int OTHER_ID = 20_002;

    private final TestLog log = new TestLog();

    @Test
    void renamedColumnKeepsItsDataAndReAddedColumnStartsEmpty() {
        log.addDays(1);

        log.commit(
                new Change.RenameColumn(TABLE_ID, 1, "mass"),
                new Change.DropColumn(TABLE_ID, 4, false),
                new Change.AddColumn(TABLE_ID, 0, "note", DataType.TEXT, false));

        ColumnMapping mapping = log.getTable().getColumnMapping(0);
        assertThat(mapping.findName(
                        log.getTable().findColumn("mass").orElseThrow().id()))
                .isEqualTo("weight");
        assertThat(mapping.findName(
                        log.getTable().findColumn("note").orElseThrow().id()))
                .isNull();
    }

    @Test
    void changedTablesAreThoseCreatedOrAlteredSinceTheOtherState() {
        for (int tableId = TABLE_ID + 1; tableId < TABLE_ID + 200; tableId++) {
            createTable(tableId);
        }
        MetadataState previous = log.getState();
        log.commit(
                new Change.RenameColumn(TABLE_ID + 96, 1, "mass"), new Change.RenameColumn(TABLE_ID + 95, 1, "mass"));
        log.addDays(1);
        createTable(TABLE_ID + 1000);

        assertThat(log.getState().listChangedTables(previous))
                .map(table -> table.getId() - TABLE_ID)
                .containsExactly(0, 95, 96, 1000);
        assertThat(previous.listChangedTables(log.getState()))
                .map(table -> table.getId() - TABLE_ID)
                .containsExactly(0, 95, 96);
        assertThat(previous.listChangedTables(previous)).isEmpty();
    }

    private void createTable(int tableId) {
        log.commit(new Change.CreateTable(
                tableId, Schema.PUBLIC_ID, "table_" + tableId, Role.ADMINISTRATOR_ID, TestLog.COLUMNS, List.of(2, 3)));
    }

    @Test
    void invalidColumnChangesAreRejected() {
        log.addDays(1);

        log.assertRejected(SqlState.DUPLICATE_COLUMN, new Change.AddColumn(TABLE_ID, 0, "day", DataType.TEXT, false));
        log.assertRejected(SqlState.DUPLICATE_COLUMN, new Change.RenameColumn(TABLE_ID, 1, "note"));
        log.assertRejected(SqlState.NOT_NULL_VIOLATION, new Change.AddColumn(TABLE_ID, 0, "dock", DataType.TEXT, true));
        log.assertRejected(
                SqlState.SERIALIZATION_FAILURE, new Change.AddColumn(TABLE_ID, 4, "dock", DataType.TEXT, false));
        log.assertRejected(SqlState.INVALID_TABLE_DEFINITION, new Change.DropColumn(TABLE_ID, 2, false));
        log.assertRejected(
                SqlState.INVALID_TABLE_DEFINITION,
                new Change.DropColumn(TABLE_ID, 1, false),
                new Change.DropColumn(TABLE_ID, 4, false));
        log.assertRejected(SqlState.UNDEFINED_COLUMN, new Change.DropNotNull(TABLE_ID, 9));
        assertThat(log.getTable().getColumns()).isEqualTo(TestLog.COLUMNS);
    }

    @Test
    void onlyWideningChangesOfTypeAreAccepted() {
        log.commit(
                new Change.AlterColumnType(TABLE_ID, 1, DataType.BIGINT),
                new Change.AlterColumnType(TABLE_ID, 4, DataType.ofLength(TypeKind.VARCHAR, 20)));

        log.assertRejected(SqlState.FEATURE_NOT_SUPPORTED, new Change.AlterColumnType(TABLE_ID, 1, DataType.INTEGER));
        log.assertRejected(SqlState.FEATURE_NOT_SUPPORTED, new Change.AlterColumnType(TABLE_ID, 1, DataType.DOUBLE));
        log.assertRejected(
                SqlState.FEATURE_NOT_SUPPORTED, new Change.AlterColumnType(TABLE_ID, 1, DataType.ofNumeric(20, 2)));
        log.assertRejected(
                SqlState.FEATURE_NOT_SUPPORTED,
                new Change.AlterColumnType(TABLE_ID, 4, DataType.ofLength(TypeKind.VARCHAR, 19)));
        log.commit(new Change.AlterColumnType(TABLE_ID, 1, DataType.ofNumeric(21, 2)));
        assertThat(log.getTable().getColumns().getFirst().type()).isEqualTo(DataType.ofNumeric(21, 2));
    }

    @Test
    void renamedTableMovesToAnotherSchemaAndFreesItsName() {
        log.commit(
                new Change.CreateSchema(OTHER_ID, "archive", ADMINISTRATOR_ID),
                new Change.RenameRelation(TABLE_ID, OTHER_ID, "old"),
                new Change.RenameSchema(OTHER_ID, "attic"));

        assertThat(log.getState().findRelation("public", "shipments")).isEmpty();
        assertThat(log.getState().findRelation("attic", "old"))
                .map(Relation::getId)
                .contains(TABLE_ID);
        log.assertRejected(SqlState.DUPLICATE_SCHEMA, new Change.CreateSchema(VIEW_ID, "attic", ADMINISTRATOR_ID));
        log.assertRejected(
                SqlState.DUPLICATE_TABLE,
                new Change.CreateTable(VIEW_ID, OTHER_ID, "old", ADMINISTRATOR_ID, TestLog.COLUMNS, List.of()));
        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropSchema(OTHER_ID, false));
        assertThat(log.commit(new Change.DropSchema(OTHER_ID, true)).state().getRelations())
                .isEmpty();
    }

    @Test
    void viewsProtectWhatTheyName() {
        log.commit(createView(VIEW_ID, "heavy", TABLE_ID), createView(OTHER_ID, "heavier", VIEW_ID));

        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropRelation(TABLE_ID, false));
        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropColumn(TABLE_ID, 1, false));
        log.assertRejected(SqlState.FEATURE_NOT_SUPPORTED, new Change.RenameColumn(TABLE_ID, 1, "mass"));
        log.assertRejected(SqlState.FEATURE_NOT_SUPPORTED, new Change.RenameRelation(TABLE_ID, PUBLIC_ID, "loads"));
        log.assertRejected(SqlState.INVALID_RECURSION, createView(VIEW_ID, "heavy", OTHER_ID));
        log.assertRejected(SqlState.WRONG_OBJECT_TYPE, new Change.DropNotNull(VIEW_ID, 1));
        log.commit(new Change.RenameColumn(TABLE_ID, 4, "remark"));
        assertThat(log.commit(new Change.DropColumn(TABLE_ID, 1, true)).state().getRelations())
                .extracting(Relation::getId)
                .containsExactly(TABLE_ID);
    }

    @Test
    void privilegesAreInheritedAndBlockDroppingTheRole() {
        int groupId = 30_000;
        int userId = 30_001;
        log.commit(
                new Change.CreateRole(new Role(groupId, "analysts", false, false, null, List.of())),
                new Change.CreateRole(new Role(userId, "kim", false, true, "verifier", List.of())),
                new Change.SetPrivileges(TABLE_ID, groupId, Set.of(Privilege.SELECT, Privilege.INSERT), true));
        assertThat(log.getState().hasPrivilege(userId, TABLE_ID, Privilege.SELECT))
                .isFalse();

        log.commit(
                new Change.SetMembership(groupId, userId, true),
                new Change.SetPrivileges(TABLE_ID, groupId, Set.of(Privilege.INSERT), false));

        assertThat(log.getState().hasPrivilege(userId, TABLE_ID, Privilege.SELECT))
                .isTrue();
        assertThat(log.getState().hasPrivilege(userId, TABLE_ID, Privilege.INSERT))
                .isFalse();
        assertThat(log.getState().hasPrivilege(userId, PUBLIC_ID, Privilege.USAGE))
                .isTrue();
        assertThat(log.getState().hasPrivilege(userId, PUBLIC_ID, Privilege.CREATE))
                .isFalse();
        log.assertRejected(SqlState.INVALID_GRANT_OPERATION, new Change.SetMembership(userId, groupId, true));
        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropRole(groupId));
        log.assertRejected(
                SqlState.INSUFFICIENT_PRIVILEGE,
                new Change.AlterRole(
                        new Role(ADMINISTRATOR_ID, "admin", false, true, null, List.of()),
                        log.getState().findRole(ADMINISTRATOR_ID).orElseThrow()));
        assertThat(log.commit(new Change.SetOwner(TABLE_ID, userId))
                        .state()
                        .hasPrivilege(userId, TABLE_ID, Privilege.TRUNCATE))
                .isTrue();
        log.commit(new Change.DropRelation(TABLE_ID, false), new Change.DropRole(groupId));
        assertThat(log.getState().findRole("kim").orElseThrow().memberOfIds()).isEmpty();
    }

    @Test
    void uncommittedChangesLeaveTheBaseAndTheVersionAlone() {
        MetadataSnapshot base = log.getState();

        MetadataSnapshot changed = base.withUncommitted(
                List.of(new Change.AddFiles(TABLE_ID, List.of(log.createFile(1, "north")), WriteStatistics.EMPTY)));

        assertThat(changed.getVersion()).isEqualTo(base.getVersion());
        assertThat(changed.findTable(TABLE_ID).orElseThrow().getStatistics().rowCount())
                .isEqualTo(10);
        assertThat(base.findTable(TABLE_ID).orElseThrow().getManifests()).isEmpty();
    }

    @Test
    void rootRestoresEveryKindOfObject() {
        log.addDays(30);
        log.commit(
                createView(VIEW_ID, "heavy", TABLE_ID),
                new Change.RecordLabel(TABLE_ID, "first"),
                new Change.DropPartitions(TABLE_ID, Map.of(2, 3L)),
                new Operation.BeginWrite(new NodeIdentity("worker-1", 5)),
                new Operation.BeginWrite(new NodeIdentity("worker-1", 5), true),
                new Operation.SetWitnesses(List.of("worker-1")),
                new Operation.RecordCommitId(-7),
                new Change.SetWorkerLifecycle("worker-2", WorkerLifecycle.DRAINING),
                new Operation.SetStatistics(TABLE_ID, Map.of(1, new ColumnStatistics(5, 0.25, -1L, 9L))));
        ByteString root = StateCodec.encodeRoot(log.getState());

        MetadataState restored = StateCodec.decodeRoot(root, log.getState().indexBlobs());

        assertThat(StateCodec.encodeRoot(restored)).isEqualTo(root);
        assertThat(restored.findTable(TABLE_ID).orElseThrow().getStatistics())
                .isEqualTo(log.getTable().getStatistics());
        assertThat(restored.hasLabel(TABLE_ID, "first")).isTrue();
        assertThat(restored.getOpenWriteIds()).map(restored::isTemporaryWrite).containsExactly(false, true);
        assertThat(restored.hasLabel(VIEW_ID, "first")).isFalse();
        assertThat(restored.findCommitVersion(-7, 0)).hasValue(restored.getVersion());
    }

    @Test
    void deltaOfAnotherHistoryIsRefused() {
        MetadataState base = log.getState();
        log.addDays(1);
        ByteString laterDelta =
                log.commit(new Change.DropNotNull(TABLE_ID, 1)).delta().bytes();

        assertThatThrownBy(() -> MetadataEditor.applyDelta(base, laterDelta, Map.of()))
                .hasMessageContaining("forked");
    }

    private static Change createView(int viewId, String name, int sourceId) {
        return new Change.CreateView(
                viewId,
                PUBLIC_ID,
                name,
                ADMINISTRATOR_ID,
                new ViewDefinition(
                        "SELECT weight FROM source",
                        TestLog.COLUMNS.subList(0, 1),
                        List.of("public"),
                        List.of(new ViewDefinition.Dependency(sourceId, List.of(1)))));
    }
}
