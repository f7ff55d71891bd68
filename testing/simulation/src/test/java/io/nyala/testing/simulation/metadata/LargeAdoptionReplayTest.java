package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.nyala.catalog.proto.AdoptionStep;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** See journal/bugs/commit-60-adoption-of-intermediate-definition.md. */
class LargeAdoptionReplayTest {
    private static final int TABLE_ID = 20_000;

    /** Release 6b86ebf8 retains all 40 definitions of 1 MiB in its undo log, so its adoption entry has no blob. */
    @Test
    void adoptedStateMayReturnToADefinitionWithinALargeCommit() throws IOException {
        CatalogStore store = new CatalogStore();
        store.applyEntry(
                CatalogStore.createEntry(MetadataState.createBootstrapChanges("admin", null, FeatureLevel.UNRECORDED)));
        store.applyEntry(CatalogStore.createEntry(List.of(
                new Change.CreateTable(
                        TABLE_ID,
                        Schema.PUBLIC_ID,
                        "trips",
                        Role.ADMINISTRATOR_ID,
                        List.of(new Column(1, "km", DataType.INTEGER, false)),
                        List.of()),
                new Change.SetExtension(TABLE_ID, -1, ByteString.copyFrom(new byte[1 << 20]), null))));
        store.applyEntry(CatalogStore.createEntry(IntStream.rangeClosed(1, 40)
                .mapToObj(index -> new Change.RenameColumn(TABLE_ID, 1, "km_" + index))
                .toList()));
        MetadataEditor editor = new MetadataEditor(store.getState());
        editor.applyChange(new Change.RenameColumn(TABLE_ID, 1, "km_39"));
        CatalogEntry adoption = CatalogEntry.newBuilder()
                .setFormatVersion(CatalogStore.ENTRY_FORMAT_VERSION)
                .setAdoption(AdoptionStep.newBuilder()
                        .setBaseChainHash(store.getState().getChainHash())
                        .setRoot(StateCodec.encodeRoot(editor.finish().state())))
                .build();

        assertThatCode(() -> store.applyEntry(adoption)).doesNotThrowAnyException();
        assertThat(store.getState().findTable(TABLE_ID).orElseThrow().findColumn("km_39"))
                .isPresent();

        store.applyEntry(CatalogStore.createEntry(List.of(new Operation.RaiseFeatureLevel(FeatureLevel.MINIMUM))));
        assertThat(store.findImage()).isNotNull();
    }
}
