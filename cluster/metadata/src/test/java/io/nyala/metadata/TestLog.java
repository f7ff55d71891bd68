package io.nyala.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A catalog's state and a replica that follows it by encoded deltas. Every commit checks that both agree. */
public final class TestLog {
    public static final int TABLE_ID = 20_000;
    public static final List<Column> COLUMNS = List.of(
            new Column(1, "weight", DataType.INTEGER, false),
            new Column(2, "day", DataType.DATE, false),
            new Column(3, "region", DataType.TEXT, false),
            new Column(4, "note", DataType.ofLength(TypeKind.VARCHAR, 10), false));
    public static final ColumnMapping MAPPING = new ColumnMapping(Map.of(1, "weight", 4, "note"));

    private final List<MetadataEditor.Result> versions = new ArrayList<>();
    private MetadataState state = MetadataState.INITIAL;
    private MetadataState replica = MetadataState.INITIAL;
    private int fileCount;

    /** Starts with the table shipments, partitioned by day and region. */
    public TestLog() {
        this(FeatureLevel.SUPPORTED);
    }

    public TestLog(int featureLevel) {
        commit(MetadataState.createBootstrapChanges("admin", null, featureLevel).toArray(Change[]::new));
        commit(new Change.CreateTable(
                TABLE_ID, Schema.PUBLIC_ID, "shipments", Role.ADMINISTRATOR_ID, COLUMNS, List.of(2, 3)));
    }

    public MetadataEditor.Result commit(Change... changes) {
        MetadataEditor editor = new MetadataEditor(state);
        ChangeReader.decodeChanges(ChangeWriter.encodeChanges(List.of(changes))).forEach(editor::applyChange);
        MetadataEditor.Result result = editor.finish();
        state = result.state();
        replica = MetadataEditor.applyDelta(
                        replica,
                        result.delta().bytes(),
                        Blob.indexBlobs(result.delta().externalBlobs()))
                .state();
        assertThat(StateCodec.encodeRoot(replica)).isEqualTo(StateCodec.encodeRoot(state));
        versions.add(result);
        return result;
    }

    /** Asserts that the commit fails with expectedState. */
    public void assertRejected(SqlState expectedState, Change... changes) {
        assertThatThrownBy(() -> commit(changes))
                .isInstanceOfSatisfying(
                        NyalaException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
    }

    public MetadataState getState() {
        return state;
    }

    public TableMetadata getTable() {
        return state.findTable(TABLE_ID).orElseThrow();
    }

    public List<MetadataEditor.Result> getVersions() {
        return versions;
    }

    public NewFile createFile(long day, String region) {
        fileCount++;
        return new NewFile(
                FileIds.createFileId(1 + fileCount / 1000, fileCount),
                100_000 + fileCount * 37L % 900_000,
                10,
                fileCount * 0x9E3779B9,
                List.of("worker-" + fileCount % 7, "worker-8"),
                MAPPING,
                Arrays.asList(day, region));
    }

    public MetadataEditor.Result addFiles(List<NewFile> files) {
        return commit(new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY));
    }

    /** Adds one file for each of 100 regions on each day. */
    public MetadataEditor.Result addDays(int dayCount) {
        return addFiles(IntStream.range(0, dayCount * 100)
                .mapToObj(index -> createFile(index / 100, "region-" + index % 100))
                .toList());
    }
}
