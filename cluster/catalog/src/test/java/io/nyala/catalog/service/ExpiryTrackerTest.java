package io.nyala.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.context.CatalogConfig;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryTrackerTest {
    private static final int TABLE_ID = 20_000;
    private static final long KIB = 1024;

    private final CatalogConfig config = new CatalogConfig(Path.of("unused"), List.of());
    private long nowNanos;
    private final ExpiryTracker tracker = new ExpiryTracker(config, () -> nowNanos);
    private MetadataState state =
            MetadataState.INITIAL.withUncommitted(MetadataState.createBootstrapChanges("admin", null));

    @Test
    void oldestUndoEntriesExpireEarlyOnlyIfTheyExceedTheirShareOfTheHeap() {
        createTable();
        for (int index = 0; index < 99; index++) {
            commitChange(new Change.RenameColumn(TABLE_ID, 1, "weight_" + index));
        }
        long version = state.getVersion();

        assertThat(tracker.findPurgeVersion(state, version, 100 * KIB)).isEmpty();
        assertThat(tracker.findPurgeVersion(state, version, 30 * KIB)).hasValue(version - 30);
        assertThat(tracker.findPurgeVersion(state, version, 0)).hasValue(version - 1);
        assertThat(tracker.findPurgeVersion(state, version - 31, 30 * KIB)).isEmpty();
    }

    @Test
    void gracePeriodStartsWhenItsCommitIsVisible() {
        createTable();
        commitChange(new Change.RenameColumn(TABLE_ID, 1, "mass"));
        long version = state.getVersion();
        assertThat(tracker.findPurgeVersion(state, version - 1, Long.MAX_VALUE)).isEmpty();

        nowNanos += config.deletionGracePeriod().toNanos();
        assertThat(tracker.findPurgeVersion(state, version, Long.MAX_VALUE)).hasValue(version - 1);

        nowNanos += config.deletionGracePeriod().toNanos();
        assertThat(tracker.findPurgeVersion(state, version, Long.MAX_VALUE)).hasValue(version);
    }

    private void createTable() {
        List<Column> columns = List.of(new Column(1, "weight", DataType.INTEGER, false));
        commitChange(
                new Change.CreateTable(TABLE_ID, Schema.PUBLIC_ID, "t", Role.ADMINISTRATOR_ID, columns, List.of()));
    }

    private void commitChange(Change change) {
        MetadataEditor editor = new MetadataEditor(state);
        editor.applyChange(change);
        state = editor.finish().state();
    }
}
