package io.nyala.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableHistory.DroppedTable;
import java.util.List;
import org.junit.jupiter.api.Test;

class DropIndexTest {
    private static final int FIRST_ID = TestLog.TABLE_ID;
    private static final int SECOND_ID = FIRST_ID + 1;

    private final TestLog log = new TestLog();

    @Test
    void followsDropsRestorationsRenamesAndExpiry() {
        log.commit(
                new Change.DropRelation(FIRST_ID, false),
                createTable(SECOND_ID, "shipments"),
                new Change.DropRelation(SECOND_ID, false));
        long firstDropVersion = log.getState().getVersion();
        assertThat(listIds("shipments")).containsExactly(SECOND_ID, FIRST_ID);

        log.commit(new Change.UndropTable(FIRST_ID, Schema.PUBLIC_ID, Role.ADMINISTRATOR_ID));
        assertThat(listIds("shipments")).containsExactly(SECOND_ID);

        log.commit(new Change.RenameRelation(FIRST_ID, Schema.PUBLIC_ID, "parcels"));
        log.commit(new Change.DropRelation(FIRST_ID, false));
        assertThat(listIds("shipments")).containsExactly(SECOND_ID);

        log.commit(new Operation.PurgeRetired(firstDropVersion));
        assertThat(listIds("shipments")).isEmpty();
        assertThat(listIds("parcels")).containsExactly(FIRST_ID);
    }

    /** Each lookup of an UNDROP used to decode every dropped table, so its cost followed their number. */
    @Test
    void aLookupDecodesNoDroppedTable() {
        log.commit(new Change.DropRelation(FIRST_ID, false));

        assertThat(log.getState().getHistory().listDroppedTables().getFirst())
                .isSameAs(log.getState().getHistory().listDroppedTables().getFirst());
    }

    /** Also checks that a node which loads the state derives the same index. */
    private List<Integer> listIds(String name) {
        MetadataState state = log.getState();
        MetadataState loaded = StateCodec.decodeRoot(StateCodec.encodeRoot(state), state.indexBlobs());
        List<DroppedTable> tables = state.getHistory().listDroppedTables(name);
        assertThat(loaded.getHistory().listDroppedTables(name)).isEqualTo(tables);
        return tables.stream().map(table -> table.header().id()).toList();
    }

    private static Change createTable(int tableId, String name) {
        return new Change.CreateTable(
                tableId, Schema.PUBLIC_ID, name, Role.ADMINISTRATOR_ID, TestLog.COLUMNS, List.of());
    }
}
