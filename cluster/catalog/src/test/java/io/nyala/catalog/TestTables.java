package io.nyala.catalog;

import io.nyala.common.Futures;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A table partitioned by day, and files for it. */
final class TestTables {
    static final List<Column> COLUMNS =
            List.of(new Column(1, "weight", DataType.INTEGER, false), new Column(2, "day", DataType.DATE, false));
    static final ColumnMapping MAPPING = new ColumnMapping(Map.of(1, "weight"));

    private TestTables() {}

    static int createTable(MetadataService service, String name, boolean sync) {
        int tableId = service.allocateObjectId();
        service.commitChanges(
                List.of(new Change.CreateTable(
                        tableId, Schema.PUBLIC_ID, name, Role.ADMINISTRATOR_ID, COLUMNS, List.of(2))),
                List.of(),
                sync);
        return tableId;
    }

    static List<NewFile> createFiles(long writeId, int firstDay, int dayCount) {
        return IntStream.range(0, dayCount)
                .mapToObj(index -> new NewFile(
                        FileIds.createFileId(writeId, index),
                        1000 + index,
                        10,
                        index * 0x9E3779B9,
                        List.of("worker-0", "worker-1"),
                        MAPPING,
                        List.of((long) firstDay + index)))
                .toList();
    }

    static CommitResult addPartitions(MetadataService service, int tableId, int firstDay, int dayCount, boolean sync) {
        long writeId = service.beginWrite();
        return service.commitChanges(
                List.of(new Change.AddFiles(tableId, createFiles(writeId, firstDay, dayCount), WriteStatistics.EMPTY)),
                List.of(writeId),
                sync);
    }

    static long countFiles(MetadataService service, int tableId) {
        return Futures.awaitResult(service.getFencedSnapshot(0, false))
                .findTable(tableId)
                .orElseThrow()
                .getStatistics()
                .fileCount();
    }
}
