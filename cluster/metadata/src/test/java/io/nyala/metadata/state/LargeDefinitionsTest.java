package io.nyala.metadata.state;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static io.nyala.metadata.access.Role.ADMINISTRATOR_ID;
import static io.nyala.metadata.relation.Schema.PUBLIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.ViewDefinition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The stack and the heap that a change takes must not grow with the changes before it. */
class LargeDefinitionsTest {
    private static final int VIEW_COUNT = 30_000;
    private static final int COMMENT_BYTES = 60_000;
    private static final Change UPGRADE = new Operation.RaiseFeatureLevel(Feature.COMPACT_UNDO_DEFINITIONS.getLevel());

    private final TestLog log = new TestLog(FeatureLevel.UNRECORDED);

    static Stream<Change> listCascadingDrops() {
        return Stream.of(
                new Change.DropRelation(TABLE_ID, true),
                new Change.DropColumn(TABLE_ID, 1, true),
                new Change.DropSchema(PUBLIC_ID, true));
    }

    @ParameterizedTest
    @MethodSource("listCascadingDrops")
    void cascadeDropsALongChainOfViews(Change drop) {
        List<Integer> viewIds = IntStream.rangeClosed(TABLE_ID + 1, TABLE_ID + VIEW_COUNT)
                .boxed()
                .toList();
        log.commit(viewIds.stream().map(viewId -> createView(viewId, List.of())).toArray(Change[]::new));
        log.commit(viewIds.reversed().stream()
                .map(viewId -> createView(viewId, List.of(new ViewDefinition.Dependency(viewId - 1, List.of(1)))))
                .toArray(Change[]::new));

        log.commit(drop);

        assertThat(log.getState().content.definitions.views).isEmpty();
    }

    @Test
    void undoLogRetainsColumnsWithoutTheirComments() {
        log.commit(UPGRADE);
        log.commit(new Change.SetExtension(TABLE_ID, -1, ByteString.copyFrom(new byte[COMMENT_BYTES]), null));
        long version = log.getState().getVersion();

        for (int index = 0; index < 100; index++) {
            log.commit(new Change.RenameColumn(TABLE_ID, 1, "weight_" + index));
        }

        assertThat(log.getState().indexBlobs().values().stream()
                        .mapToLong(Blob::getSizeBytes)
                        .sum())
                .isLessThan(2 * COMMENT_BYTES);
        assertThat(log.getState().getHistory().getTable(TABLE_ID, version).getColumns())
                .isEqualTo(TestLog.COLUMNS);
        assertThat(log.getTable().getExtensions().getValue(-1).size()).isEqualTo(COMMENT_BYTES);
    }

    @Test
    void undoLogRetainsOneDefinitionPerTableAndCommit() {
        log.commit(UPGRADE);
        long version = log.getState().getVersion();

        log.commit(IntStream.range(0, 100)
                .mapToObj(index -> new Change.RenameColumn(TABLE_ID, 1, "weight_" + index))
                .toArray(Change[]::new));

        assertThat(log.getState().indexBlobs()).hasSize(2);
        assertThat(log.getState().getHistory().getTable(TABLE_ID, version).getColumns())
                .extracting(Column::name)
                .startsWith("weight");
    }

    @Test
    void undoLogOfAnEarlierFeatureLevelRetainsWholeDefinitionsUpToALimit() {
        log.commit(new Change.SetExtension(TABLE_ID, -1, ByteString.copyFrom(new byte[COMMENT_BYTES]), null));
        MetadataState base = log.getState();

        log.commit(IntStream.range(0, 1000)
                .mapToObj(index -> new Change.RenameColumn(TABLE_ID, 1, "weight_" + index))
                .toArray(Change[]::new));

        assertThat(log.getState().indexBlobs())
                .containsKey(base.content
                        .definitions
                        .requireTable(TABLE_ID)
                        .definitionBlob
                        .getId());
        assertThat(log.getState().indexBlobs().values().stream()
                        .mapToLong(Blob::getSizeBytes)
                        .sum())
                .isBetween(32L << 20, 33L << 20);
    }

    private static Change createView(int viewId, List<ViewDefinition.Dependency> dependencies) {
        return new Change.CreateView(
                viewId,
                PUBLIC_ID,
                "v" + viewId,
                ADMINISTRATOR_ID,
                new ViewDefinition("SELECT 1", TestLog.COLUMNS.subList(0, 1), List.of(), dependencies));
    }
}
