package io.nyala.coordinator.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.Snapshots;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartitionTest {
    private static final int TABLE_ID = 20_000;
    private static final int PARTITION_COUNT = 10_000;

    @Test
    void mergesAPartitionWhoseFilesAreInSeveralManifests() {
        List<Column> columns =
                List.of(new Column(1, "part", DataType.BIGINT, false), new Column(2, "n", DataType.BIGINT, false));
        MetadataSnapshot snapshot = Snapshots.createEmpty()
                .withUncommitted(List.of(new Change.CreateTable(
                        TABLE_ID, Schema.PUBLIC_ID, "t", Role.ADMINISTRATOR_ID, columns, List.of(1))));
        TableMetadata table = snapshot.findTable(TABLE_ID).orElseThrow();
        ColumnMapping mapping = ColumnMapping.of(table.getColumns(), table.getPartitionKey());
        for (long writeId : List.of(1L, 2L)) {
            List<NewFile> files = IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new NewFile(
                            FileIds.createFileId(writeId, index),
                            100,
                            writeId,
                            0,
                            List.of("worker"),
                            mapping,
                            List.of((long) index)))
                    .toList();
            snapshot = snapshot.withUncommitted(List.of(new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY)));
        }

        List<Partition> partitions = Partition.streamPartitions(
                        snapshot.findTable(TABLE_ID).orElseThrow())
                .toList();

        assertThat(partitions)
                .isEqualTo(LongStream.range(0, PARTITION_COUNT)
                        .mapToObj(key -> new Partition(List.of(key), 2, 3, 200))
                        .toList());
    }
}
