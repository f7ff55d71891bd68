package io.nyala.metadata.state;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static io.nyala.metadata.access.Role.ADMINISTRATOR_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.vector.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExtensionsTest {
    private static final int VIEW_ID = TABLE_ID + 1;
    private static final int ROLE_ID = TABLE_ID + 2;
    private static final int UNKNOWN_TAG = 9999;
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final Extensions EXTENSIONS = Extensions.EMPTY.withValue(UNKNOWN_TAG, VALUE);

    private final TestLog log = new TestLog();

    @Test
    void unknownExtensionsSurviveChangesDeltasAndRoots() {
        Role role = new Role(ROLE_ID, "kim", false, true, null, List.of(), EXTENSIONS);
        log.commit(
                new Change.CreateRole(role),
                new Change.CreateView(
                        VIEW_ID,
                        Schema.PUBLIC_ID,
                        "v",
                        ADMINISTRATOR_ID,
                        new ViewDefinition("SELECT", TestLog.COLUMNS, List.of(), List.of(), EXTENSIONS)),
                new Change.SetExtension(TABLE_ID, UNKNOWN_TAG, VALUE, ByteString.EMPTY),
                new Change.SetExtension(Change.SetExtension.CLUSTER_ID, UNKNOWN_TAG, VALUE, null));
        log.commit(
                new Change.AlterRole(new Role(ROLE_ID, "lee", false, true, null, List.of(), EXTENSIONS), role),
                new Change.SetMembership(ADMINISTRATOR_ID, ROLE_ID, true),
                new Change.RenameRelation(VIEW_ID, Schema.PUBLIC_ID, "w"),
                new Change.AddColumn(TABLE_ID, 0, "dock", DataType.TEXT, false),
                new Operation.SetStatistics(TABLE_ID, Map.of()));

        MetadataState restored = StateCodec.decodeRoot(
                StateCodec.encodeRoot(log.getState()), log.getState().indexBlobs());

        assertThat(List.of(
                        restored.getClusterExtensions(),
                        restored.findRole("lee").orElseThrow().extensions(),
                        restored.findRelation(VIEW_ID).orElseThrow().getExtensions(),
                        restored.findTable(TABLE_ID).orElseThrow().getExtensions()))
                .containsOnly(EXTENSIONS);
    }

    @Test
    void staleBaseValueIsASerializationFailureAndEmptyValueRemoves() {
        log.commit(new Change.SetExtension(TABLE_ID, UNKNOWN_TAG, VALUE, ByteString.EMPTY));

        log.assertRejected(
                SqlState.SERIALIZATION_FAILURE,
                new Change.SetExtension(TABLE_ID, UNKNOWN_TAG, VALUE, ByteString.EMPTY));
        log.commit(new Change.SetExtension(TABLE_ID, UNKNOWN_TAG, ByteString.EMPTY, VALUE));
        assertThat(log.getTable().getExtensions()).isEqualTo(Extensions.EMPTY);
    }

    @Test
    void unknownRootSectionIsSkippedAndUnsupportedFeatureLevelIsRefused() {
        MetadataState state = log.getState();
        ByteString root = StateCodec.encodeRoot(state);
        Map<Integer, ByteString> sections = new HashMap<>(RootSections.encodeSections(state.content));
        ByteString prefix = root.substring(
                0,
                root.size() - new BinaryWriter().writeFields(sections).toBytes().size());
        sections.put(UNKNOWN_TAG, VALUE);
        ByteString extendedRoot =
                prefix.concat(new BinaryWriter().writeFields(sections).toBytes());
        MetadataState laterState = new MetadataState(new MutableState(state.content));
        laterState.content.featureLevel = FeatureLevel.SUPPORTED + 1;

        assertThat(StateCodec.encodeRoot(StateCodec.decodeRoot(extendedRoot, state.indexBlobs())))
                .isEqualTo(root);
        assertThatThrownBy(() -> StateCodec.decodeRoot(StateCodec.encodeRoot(laterState), state.indexBlobs()))
                .hasMessageContaining("feature level " + laterState.content.featureLevel);
    }
}
